# A stream with a stop string could never finish after a delegation

**Found by** an independent tester of 7519c25f, on real processes, and by a review. A store pause of 5 s overlapped a link cut of 1 s. Afterwards every resume, at every station, got `generation_stalled`.

**Cause.** A delegation discarded the unsaved tokens and the decoder, but not the flag that the last token had been generated. When the stream returned, its station ignored every token and kept its claim.

**Fix.** One method, `ActiveStream._discard_generation`, resets all state of a generation. The retry after a returned delegation had its own partial reset, and uses it too.

**Test.** `test_stream_whose_unsaved_stop_string_was_discarded_finishes_at_its_first_station`. The tester's script holds in 4 trials.
