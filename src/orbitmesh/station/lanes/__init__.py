"""A station's generations on fixed lanes."""
