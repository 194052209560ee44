"""Plan types, the planner and the baselines, as pure functions."""
