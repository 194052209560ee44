"""Messages, and the interface between node logic and its driver."""
