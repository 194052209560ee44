"""`orbitmesh up`: starts and supervises one host's nodes."""
