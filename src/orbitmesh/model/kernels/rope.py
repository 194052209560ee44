"""The rotary embedding's settings and frequencies, with YaRN (arXiv:2309.00071) as transformers applies it.

Powers and logarithms use Decimal, which unlike the C library gives the same digits on every host.
"""

import math
from dataclasses import dataclass
from decimal import Decimal
from typing import Annotated, Literal, Self

import numpy as np
from numpy.typing import NDArray
from pydantic import (
    BaseModel,
    ConfigDict,
    Field,
    NonNegativeFloat,
    PositiveFloat,
    PositiveInt,
    model_validator,
)

RopeType = Literal["default", "yarn"]
RopeTheta = Annotated[float, Field(gt=1)]


@dataclass(frozen=True)
class YarnScaling:
    """A frequency is unchanged up to the index ramp_start, and divided by factor from ramp_end on."""

    factor: float
    ramp_start: float
    ramp_end: float


class RopeSettings(BaseModel):
    model_config = ConfigDict(extra="forbid", allow_inf_nan=False)

    rope_type: RopeType | None = None
    type: RopeType = "default"
    """The earlier name of rope_type."""
    rope_theta: RopeTheta | None = None
    partial_rotary_factor: Literal[1] | None = None
    # The default type does not read the remaining keys. For the last four, 0 selects the default.
    factor: PositiveFloat | None = None
    original_max_position_embeddings: PositiveInt | None = None
    attention_factor: PositiveFloat | None = None
    truncate: bool = True
    beta_fast: NonNegativeFloat | None = None
    beta_slow: NonNegativeFloat | None = None
    mscale: NonNegativeFloat | None = None
    mscale_all_dim: NonNegativeFloat | None = None

    @property
    def is_yarn(self) -> bool:
        return (self.rope_type or self.type) == "yarn"

    @model_validator(mode="after")
    def check_factor(self) -> Self:
        if self.is_yarn and (self.factor is None or not 1 <= self.factor <= 2**20):
            raise ValueError(f"the type 'yarn' has factor = {self.factor}; give a factor from 1 to {2**20}")
        return self

    def create_yarn_scaling(self, theta: float, head_size: int, original_length: int) -> YarnScaling:
        """The ramp spans the frequencies that make beta_fast to beta_slow rotations in original_length."""
        assert self.factor is not None
        start, end = (
            head_size * _compute_log(original_length / (2 * math.pi) / count) / (2 * _compute_log(theta))
            for count in (self.beta_fast or 32, self.beta_slow or 1)
        )
        if self.truncate:
            start, end = math.floor(start), math.ceil(end)
        start, end = max(start, 0), min(end, head_size - 1)
        return YarnScaling(self.factor, float(start), float(end + 0.001 if start == end else end))

    def compute_attention_factor(self) -> float:
        """Return the factor by which YaRN multiplies both the queries and the keys."""
        assert self.factor is not None
        if self.attention_factor:
            return self.attention_factor
        slope = 0.1 * _compute_log(self.factor)
        if self.mscale and self.mscale_all_dim:
            return (1 + slope * self.mscale) / (1 + slope * self.mscale_all_dim)
        return 1 + slope


def compute_frequencies(theta: float, head_size: int, yarn: YarnScaling | None) -> NDArray[np.float32]:
    """Return the angle per position for each pair of a head's values."""
    exponents = [Decimal(index) / head_size for index in range(0, head_size, 2)]
    powers = [float(Decimal(theta) ** exponent) for exponent in exponents]
    frequencies = np.reciprocal(np.array(powers, np.float32))
    if yarn is None:
        return frequencies
    ramp = np.clip((np.arange(len(powers)) - yarn.ramp_start) / (yarn.ramp_end - yarn.ramp_start), 0, 1)
    return np.array(frequencies * (1 - ramp + ramp / yarn.factor), np.float32)


def _compute_log(value: float) -> float:
    return float(Decimal(value).ln())
