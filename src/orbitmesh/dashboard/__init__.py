"""The live dashboard on the admin port."""
