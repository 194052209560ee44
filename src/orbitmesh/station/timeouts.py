"""The timeouts that a station's generations share."""

RESEND_INTERVAL_S = 0.6
MEMBER_TIMEOUT_S = 1.7
"""A member is unresponsive if it does not reply for this time, and a lane fails if a whole stage is."""
