"""A black-box check of the promises under faults. It imports nothing from orbitmesh."""
