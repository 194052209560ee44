"""Configuration, bundled scenarios and the cost formulas."""
