"""Tokenizers, chat templates and function call notations."""
