"""What the process drivers, the simulator and the launcher share."""
