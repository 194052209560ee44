"""A band's decode passes."""
