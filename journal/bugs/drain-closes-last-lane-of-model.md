# During a rollout, a drain could close a model's last lane

**Found by** the independent rollout test. While the old model's last lane waited for a stream, it drained that lane and the stream's station. The drain was accepted,
every resume got `no_lane_available`, and the retries delayed the rollout. Once they stopped, the model was retired, and the stream got `model_changed`.

**Cause.** `check_drain` required a serving lane of any model, while repairs and rollouts compare by model.

**Fix.** A drain is refused if a model has a serving lane before it and none after it. An emptying lane counts, because stations keep it open while its model has no other.
Admitting resumes to the drained lane was rejected: `drain` would already have reported that no stream depends on it.

**Cost.** Such a drain must be repeated when the next lane has switched.

**Limit.** The drain of a host's SIGTERM is exempt. The host stops after a refusal too, so that would only cost its other streams their move. The streams of a model
whose last lane is on that host cannot continue, as after the host's failure.
In the simulator, on both layouts, such a stream decoded throughout the drain. During a stop of 100 s its resumes got `no_lane_available`, and afterwards it continued on its model. Without resumes the model was retired, as documented.

**Test.** `test_drain_is_refused_if_it_closes_the_last_lane_of_a_model` in `tests/control/test_lane_closing.py`.

**Rerun.** The reproduction script `models-drain-closes-last-lane-of-model` exits 0 on fixed lanes, with a refused drain.
