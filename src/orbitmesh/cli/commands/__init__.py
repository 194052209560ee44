"""One module per command. Each defines register_commands(app)."""
