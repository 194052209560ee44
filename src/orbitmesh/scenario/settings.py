"""The scenario schema: one frozen model per TOML section."""

from datetime import UTC, datetime
from itertools import accumulate, pairwise
from typing import Annotated, Literal, Self

from pydantic import (
    AfterValidator,
    BaseModel,
    ConfigDict,
    Field,
    NonNegativeFloat,
    PositiveFloat,
    PositiveInt,
    field_validator,
    model_validator,
)

MAX_SATELLITE_COUNT = 10_000
MAX_SHELL_DIMENSION = 200

Probability = Annotated[float, Field(ge=0, le=1)]
RingDirection = Literal["across_planes", "along_planes"]


def _convert_to_utc(time: datetime) -> datetime:
    if not 1957 <= time.year <= 2200:
        raise ValueError(f"the year {time.year} is invalid; give one from 1957 to 2200")
    return time.astimezone(UTC) if time.tzinfo else time.replace(tzinfo=UTC)


UtcTime = Annotated[datetime, Field(strict=False), AfterValidator(_convert_to_utc)]


class Section(BaseModel):
    model_config = ConfigDict(frozen=True, extra="forbid", strict=True, allow_inf_nan=False)


class ElementSet(BaseModel):
    """The fields of an OMM that SGP4 uses. Angles are in degrees, and mean_motion in revolutions a day."""

    model_config = ConfigDict(
        frozen=True, allow_inf_nan=False, alias_generator=str.upper, populate_by_name=True
    )

    object_name: str = Field(default="", max_length=200)
    norad_cat_id: int = Field(ge=0, lt=10**9)
    mean_element_theory: Literal["SGP4", "SGP/SGP4"] = "SGP4"
    epoch: UtcTime
    mean_motion: float = Field(gt=0, le=20)
    eccentricity: float = Field(ge=0, lt=1)
    inclination: float = Field(ge=0, le=180)
    ra_of_asc_node: float = Field(ge=-360, le=360)
    arg_of_pericenter: float = Field(ge=-360, le=360)
    mean_anomaly: float = Field(ge=-360, le=360)
    bstar: float = Field(ge=-100, le=100)


class ExcludedSatellite(Section):
    name: str
    catalog_number: int
    reason: str


class Ephemeris(BaseModel, frozen=True):
    planes: tuple[tuple[ElementSet, ...], ...]
    """[plane][slot]"""
    excluded: tuple[ExcludedSatellite, ...]


class ContactFile(Section):
    name: str
    text: str = Field(repr=False)


class ConstellationSettings(Section):
    plane_count: int = Field(ge=1, le=MAX_SHELL_DIMENSION)
    satellites_per_plane: int = Field(ge=1, le=MAX_SHELL_DIMENSION)
    altitude_km: float = Field(ge=100, le=40_000)
    inclination_deg: float = Field(ge=0, le=180)
    raan_spread_deg: float = Field(gt=0, le=360)
    """360 is a Walker delta, whose last plane is adjacent to the first. Any other value has a seam."""
    phasing: NonNegativeFloat
    dead_satellites: tuple[str, ...] | float = ()
    """The names, or the share, of the satellites that never start. Every node knows them."""
    ephemeris: Ephemeris | None = None
    """With it, the Walker keys only summarize the fleet, and satellites_per_plane is the largest plane's."""
    epoch: UtcTime | None = None
    """The time t = 0 of an ephemeris."""
    contact_plan: ContactFile | None = None

    @field_validator("dead_satellites", mode="before")
    @classmethod
    def check_dead_satellites(cls, value: object) -> object:
        if isinstance(value, list | tuple) and all(isinstance(name, str) for name in value):
            return tuple(value)
        if isinstance(value, int | float) and not isinstance(value, bool) and 0 <= value < 1:
            return value
        raise ValueError(
            f'{value!r:.80} is invalid; give a share from 0 to below 1, or names such as ["sat-00-03"]'
        )

    @model_validator(mode="after")
    def check_satellite_count(self) -> Self:
        if self.satellite_count > MAX_SATELLITE_COUNT:
            raise ValueError(
                f"plane_count = {self.plane_count} and satellites_per_plane = {self.satellites_per_plane} "
                f"give {self.satellite_count} satellites; use at most {MAX_SATELLITE_COUNT}"
            )
        return self

    @model_validator(mode="after")
    def check_epoch(self) -> Self:
        if self.epoch and not self.ephemeris:
            raise ValueError(f"epoch = {self.epoch.isoformat()} needs ephemeris; add it, or remove epoch")
        return self

    def list_planes(self) -> list[range]:
        """Return the satellite ids of each plane, by slot."""
        sizes = [self.satellites_per_plane] * self.plane_count
        if self.ephemeris:
            sizes = [len(plane) for plane in self.ephemeris.planes]
        return [range(first, end) for first, end in pairwise(accumulate(sizes, initial=0))]

    def list_coordinates(self) -> list[tuple[int, int]]:
        """Return the plane and the slot of each satellite, by id."""
        return [(index, slot) for index, plane in enumerate(self.list_planes()) for slot in range(len(plane))]

    @property
    def satellite_count(self) -> int:
        if self.ephemeris:
            return sum(map(len, self.ephemeris.planes))
        return self.plane_count * self.satellites_per_plane

    @property
    def wrap_slot_offset(self) -> int:
        """In a Walker delta, slot s of the last plane links to slot s + this offset of the first."""
        return round(self.phasing) % self.satellites_per_plane


class LinkSettings(Section):
    rate_mbit_s: PositiveFloat
    max_cross_plane_latitude_deg: float = Field(ge=0, le=90)
    snapshot_s: float = Field(ge=0.01)
    """Each snapshot can be an event at every satellite."""
    failure_probability: Probability
    detection_delay_ms: NonNegativeFloat
    frame_loss_probability: Probability
    max_frame_bytes: int = Field(ge=524_288)
    """Messages are not fragmented, and a chunk of KV rows is 480 KiB plus metadata."""


class BoardSettings(Section):
    gflops: PositiveFloat
    memory_bandwidth_gb_s: PositiveFloat
    weight_memory_mb: PositiveFloat
    kv_memory_mb: PositiveFloat


class CostModelSettings(Section):
    source: Literal["scenario", "checkpoint", "auto"] = "scenario"
    """With "checkpoint", the served model's dimensions replace the next three values. With "auto" they do so
    for every model but the stand-in."""
    hidden_size: PositiveInt
    expert_size: PositiveInt
    vocabulary_size: PositiveInt
    weight_bytes: PositiveInt
    activation_bytes: PositiveInt


class EmulationSettings(Section):
    time_scale: PositiveFloat = 1.0
    start_time_s: NonNegativeFloat = 0.0
    seed: int = 0


class StationSettings(Section):
    name: str = Field(min_length=1)
    latitude_deg: float = Field(ge=-90, le=90)
    longitude_deg: float = Field(ge=-180, le=360)


class GroundSettings(Section):
    rate_mbit_s: PositiveFloat
    min_elevation_deg: float = Field(ge=0, lt=90)
    antenna_count: PositiveInt
    store_round_trip_ms: NonNegativeFloat
    stations: tuple[StationSettings, ...] = Field(strict=False, min_length=1, max_length=100)


class ServiceSettings(Section):
    context_limit: int = Field(default=7168, ge=2)
    retention_s: PositiveFloat = 3600.0
    prefix_cache_s: NonNegativeFloat = 600.0
    on_time_base_s: NonNegativeFloat = 3.0
    on_time_per_prompt_token_s: NonNegativeFloat = 0.25
    on_time_budget_s: PositiveFloat = 0.8
    controller_count: int = Field(default=2, ge=0, le=9)
    replacement: bool = True
    """Move streams off lanes that the contact plan is about to slow. Off, forecasts stay as at the start."""
    frequency_placement: bool = True
    """Assign and replicate experts by activation frequency."""
    overlap: bool = True
    """Compute redundantly while the members of a stage exchange partial sums."""
    layout: Literal["bands", "lanes"] | None = None
    """The shape of the `mesh` placement. By default the planner chooses."""
    ring_count: int | None = Field(default=None, ge=2, le=4)
    """Rings per band. This key and the next override the planner's choice, and select bands."""
    ring_direction: RingDirection | None = None
    piece_count: int = Field(default=7, ge=1, le=7)
    """In bands, the maximum number of pieces in which a partial sum is exchanged."""
    mirror_count: int = Field(default=1, ge=0, le=3)
    """In bands, the satellites on each side of a pair that also hold its KV rows."""
    kv_replica: bool = True
    """In bands, keep each stream's KV rows in a second band too, where it continues if the first is lost."""
    cell_size: PositiveInt = 1100
    """In bands, about this many satellites share a scheduler."""
    station_worker_count: int | None = Field(default=None, ge=0, le=32)
    """In bands, the most worker processes of a station. With any, schedulers have processes of their own."""
    connections_per_process: PositiveInt = 160
    """A station starts another worker when its processes would have more client connections than this."""
    spare_price: NonNegativeFloat = 1.0
    """In bands, what an idle board is worth to prefill. A lower value lends more of them to slow lanes."""
    stage_count: PositiveInt | None = None
    """Stages per lane. This key and the next two override the planner's choice, and select lanes."""
    decode_mode: Literal["sharded", "alternate"] | None = None
    prefill_chunk_size: int | None = Field(default=None, ge=1, le=32)

    def get_allowance(self, prompt_length: int) -> float:
        """Return the seconds within which the first token of a reply is on time."""
        return self.on_time_base_s + self.on_time_per_prompt_token_s * prompt_length


class Scenario(Section):
    name: str
    constellation: ConstellationSettings
    links: LinkSettings
    board: BoardSettings
    cost_model: CostModelSettings
    emulation: EmulationSettings = EmulationSettings()
    ground: GroundSettings
    service: ServiceSettings = ServiceSettings()
