"""A station's generations on bands."""
