"""Prefill on bands. Other packages use only PrefillScheduler and StreamPrefill."""
