"""The loads and fault schedules that `--profile` selects."""

from typing import Literal, NamedTuple

from audit.faults import ScheduledFault as Fault
from audit.faults import TargetChooser as Chooser
from audit.sessions import Load, LogNormal

ProfileName = Literal["short", "fleet", "tiers"]


class Profile(NamedTuple):
    load: Load
    ramp_s: float
    duration_s: float
    schedule: list[Fault]
    finish_timeout_s: float = 0.0
    """If above 0, sessions start no turn after duration_s, and every stream must finish within this time."""

    def scale_duration(self, duration_s: float) -> "Profile":
        factor = duration_s / self.duration_s
        schedule = [
            fault._replace(time_s=fault.time_s * factor, duration_s=fault.duration_s * factor)
            for fault in self.schedule
        ]
        return self._replace(ramp_s=self.ramp_s * factor, duration_s=duration_s, schedule=schedule)


SHORT = Profile(
    Load(LogNormal(40, 1.0, 400), LogNormal(110, 0.8, 500), LogNormal(8, 0.5, 30), 500, 0.15, 0.2),
    ramp_s=30,
    duration_s=178,
    schedule=[
        # A satellite counts as failed after 45 s, so the first fault causes migrations and new epochs.
        Fault(20, "wipe", Chooser.choose_satellites, 80),
        Fault(35, "kill", Chooser.choose_satellites, 15),
        Fault(42, "pause", Chooser.choose_satellites, 12),
        Fault(49, "wipe", Chooser.choose_satellites, 3),
        Fault(54, "kill", Chooser.choose_store_member, 8),
        Fault(58, "isolate", Chooser.choose_satellites, 15),
        Fault(67, "kill", Chooser.choose_leader, 15),
        Fault(72, "kill", Chooser.choose_pair, 20),
        Fault(80, "cut", Chooser.choose_links, 12),
        Fault(88, "wipe", Chooser.choose_store_member, 5),
        Fault(96, "cut", Chooser.choose_partition, 15),
        Fault(104, "pause", Chooser.choose_leader, 12),
        Fault(114, "kill", Chooser.choose_station, 8),
        Fault(122, "pause", Chooser.choose_pair, 14),
        Fault(130, "pause", Chooser.choose_station, 12),
        Fault(144, "pause", Chooser.choose_store_member, 8),
        Fault(154, "isolate", Chooser.choose_station, 12),
    ],
)

FLEET = Profile(
    # The distributions of the main job. One session in 10 is priority, and one in 20 is flex.
    Load(
        *(LogNormal(70, 1.2, 500), LogNormal(215, 0.9, 1000), LogNormal(25, 0.5, 120), 1000, 0.02, 0.05),
        tiers=("default", "priority", "flex", *["default"] * 9, "priority", *["default"] * 7),
    ),
    ramp_s=95,
    duration_s=660,
    # Each of the five kinds occurs once before any occurs again, in case the output collapses.
    schedule=[
        Fault(135, "kill", Chooser.choose_satellites, 20),
        Fault(150, "kill", Chooser.choose_station, 15),
        Fault(175, "kill", Chooser.choose_scheduler, 15),
        Fault(205, "kill", Chooser.choose_band, 30),
        Fault(260, "pause", Chooser.choose_host, 20),
        Fault(325, "pause", Chooser.choose_pair, 14),
        Fault(335, "wipe", Chooser.choose_satellites, 5),
        Fault(345, "pause", Chooser.choose_station, 12),
        Fault(365, "pause", Chooser.choose_scheduler, 12),
        Fault(385, "wipe", Chooser.choose_store_member, 5),
        Fault(395, "kill", Chooser.choose_leader, 15),
        Fault(410, "isolate", Chooser.choose_band, 25),
        Fault(450, "cut", Chooser.choose_station, 15),
        Fault(470, "isolate", Chooser.choose_scheduler, 12),
        Fault(490, "cut", Chooser.choose_links, 10),
        Fault(530, "kill", Chooser.choose_host, 10),
    ],
)

TIERS = Profile(
    # Short prompts and long replies fill the seats, and not the prefill pipelines.
    Load(
        *(LogNormal(10, 0.5, 30), LogNormal(60, 0.6, 150), LogNormal(4, 0.8, 20), 100, 0.15, 0.2),
        tiers=("flex", "default", "default", "priority"),
    ),
    ramp_s=40,
    duration_s=130,
    schedule=[
        Fault(60, "kill", Chooser.choose_pair, 8),
        Fault(80, "kill", Chooser.choose_station, 6),
        Fault(100, "pause", Chooser.choose_store_member, 6),
        Fault(115, "pause", Chooser.choose_station, 8),
    ],
    finish_timeout_s=300,
)

PROFILES: dict[ProfileName, Profile] = {"short": SHORT, "fleet": FLEET, "tiers": TIERS}
