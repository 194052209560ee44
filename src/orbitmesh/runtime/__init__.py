"""The process driver, the simulator and the launcher."""
