# A stream on a detour got no token

**Found by** the independent client test. On full bands with only the scenario's random link failures, a decoding stream ended with `generation_stalled` in 2 of 5 runs.

**Causes,** found in the simulator.

- The scheduler moved a stream off a failed link to any seat, also one whose link had failed too, and then back, about ten times a second. Each move restarts a pass that is on a detour.
- A token over a detour took 2 to 3 s on `small`. The station's timeout, from the forecast for working links, was as short as 1.3 s, and each restart discarded the pass.

**Fix.** A stream leaves a detour only for a seat with working links. A placement says whether its lane has a detour, and the station then gives a pass 4 s, half of the gap timeout.

**A failed attempt.** The longer timeout alone cut the restarts on full bands, but gave an error in a small case that had none. That case's timeline showed the moves.

**Test.** In `test_slow_pass_over_a_detour_is_not_restarted`, every band loses a link. Without the fix the stream stalls, and with it a token comes every 2.0 s.
In four simulations that fill the bands, the restarts fell from 36 to 11. Their longest gaps went from 5.6, 5.1, 4.6 and 4.7 s to 2.8, 2.8, 2.6 and 6.0 s.
The script that found it, which shows it only in some runs, was not rerun.

**Cost.** A pass that is really lost on a detour is repeated after 4 s. A detour on which a token takes over 4 s is still restarted.
