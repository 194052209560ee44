"""Checkpoints, kernels, tokenizer, the stand-in model and the reference decoder."""
