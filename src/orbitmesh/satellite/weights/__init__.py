"""A satellite's plans and weight blocks."""
