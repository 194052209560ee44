"""Serve a mixture-of-experts language model across an emulated low-orbit constellation."""

from orbitmesh.native import install_finder

IS_COMPILED = install_finder()
