# Fewer cache misses per wake-up
