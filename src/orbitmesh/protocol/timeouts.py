"""The timeouts that keep the promise to resume or refuse a stream within PROMISED_GAP_S of its last token."""

PROMISED_GAP_S = 10.0

# From the last token to the end of a connection.
CLIENT_GAP_TIMEOUT_S = PROMISED_GAP_S - 0.2
"""A client leaves a station that has sent neither a token nor an error, as one that is paused."""
GAP_TIMEOUT_S = PROMISED_GAP_S - 2.0
"""A station ends the connection with an error. The margin lets that error reach the client."""
COPY_TIMEOUT_S = GAP_TIMEOUT_S - 0.2
"""A copy of lost rows is retried for this long, if recomputing them would exceed REBUILD_TIMEOUT_S."""
REBUILD_TIMEOUT_S = GAP_TIMEOUT_S - 1.0
"""Lost rows are recomputed only if the next token is then expected within this time of the last one."""
DETOUR_TIMEOUT_S = GAP_TIMEOUT_S / 2
"""The forecast does not hold for a pass over a detour, so it restarts only in time to be repeated once."""
PREEMPTION_TIMEOUT_S = DETOUR_TIMEOUT_S
"""Urgent prompts delay a token on bands by at most this time, in equal parts for each stage of its pass."""
MAX_PAUSE_S = GAP_TIMEOUT_S / 2
PAUSE_SPREAD = 0.25
"""A host that is short of CPU time pauses a stream between two passes, by its present pause_s within this
share. Streams would otherwise stay in the step in which the shortage found them."""
GROUND_PAUSE_SHARE = 0.125
"""The periodic work of that host's stations waits this share of pause_s longer. They have precedence, and
would otherwise take most of its CPU time."""

# From the last progress toward the next token.
PROGRESS_TIMEOUT_S = PROMISED_GAP_S - 1.5
"""The generation fails."""
DELEGATED_PROGRESS_TIMEOUT_S = PROGRESS_TIMEOUT_S + 0.5
"""A delegated stream without a token fails, whichever stations have generated it. The margin covers the
interval of their progress reports."""
PREFILL_STALL_S = PROMISED_GAP_S / 2
"""A prefill or a copy restarts, and has the rest of PROGRESS_TIMEOUT_S to make progress."""
PROBE_DELAY_S = PROMISED_GAP_S / 5
"""A fixed lane is probed. Two rounds of probes and a start on another lane still fit PROGRESS_TIMEOUT_S."""

# From a request to a satellite. These follow the round trip, and several must fit the timeouts above.
RESEND_INTERVAL_S = 0.6
MEMBER_TIMEOUT_S = 1.7
"""A member is unresponsive if it does not reply for this time, and a lane fails if a whole stage is."""
