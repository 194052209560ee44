"""The planner of fixed lanes, and the baselines."""
