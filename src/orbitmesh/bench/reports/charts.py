"""The geometry of SVG line charts: scales, ticks and point coordinates."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

LEFT_PX, RIGHT_PX, TOP_PX, BOTTOM_PX = 64, 620, 14, 236

Point = tuple[float, float]


@dataclass(frozen=True)
class Series:
    label: str
    points: Sequence[Point]


@dataclass(frozen=True)
class Marker:
    x: float
    label: str
    kind: str
    """The CSS class: "fault" or "epoch"."""


@dataclass(frozen=True)
class Chart:
    title: str
    x_label: str
    series: Sequence[Series]
    markers: Sequence[Marker] = ()
    x_ticks: Sequence[tuple[float, str]] = ()
    """Values and labels. By default the ticks are evenly spaced from 0."""


def create_ticks(maximum: float) -> list[tuple[float, str]]:
    """Return at most 7 round values from 0 to at least maximum, with their labels."""
    maximum = maximum if maximum > 0 else 1
    magnitude = 10 ** math.floor(math.log10(maximum / 6))
    step = next(factor * magnitude for factor in (1, 2, 5, 10) if 6 * factor * magnitude >= maximum)
    return [(index * step, f"{index * step:,g}") for index in range(math.ceil(maximum / step) + 1)]


def compute_layout(chart: Chart) -> dict[str, object]:
    """Return the chart's ticks, lines and markers in pixels."""
    points = [point for series in chart.series for point in series.points]
    x_ticks = chart.x_ticks or create_ticks(max(x for x, _ in points))
    y_ticks = create_ticks(max(y for _, y in points))

    def scale_x(x: float) -> float:
        return round(LEFT_PX + (RIGHT_PX - LEFT_PX) * x / x_ticks[-1][0], 1)

    def scale_y(y: float) -> float:
        return round(BOTTOM_PX - (BOTTOM_PX - TOP_PX) * y / y_ticks[-1][0], 1)

    return {
        "title": chart.title,
        "x_label": chart.x_label,
        "box": {"left": LEFT_PX, "right": RIGHT_PX, "top": TOP_PX, "bottom": BOTTOM_PX},
        "x_ticks": [(scale_x(x), label) for x, label in x_ticks],
        "y_ticks": [(scale_y(y), label) for y, label in y_ticks],
        "lines": [
            (series.label, " ".join(f"{scale_x(x)},{scale_y(y)}" for x, y in series.points))
            for series in chart.series
        ],
        "markers": [(scale_x(marker.x), marker.label, marker.kind) for marker in chart.markers],
    }
