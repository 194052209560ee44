# Bug 210: the scheduler delayed its station's errors

**Found by** our own runs: 168 late errors at 10,000 satellites, and one at 1,056 after a large cut. The independent design review then measured 2.7 s for one pass with 150 new prompts.
An error has a margin of under 2 s, and after 1.5 s without a heartbeat every other station becomes a scheduler too. cdcadb6 had written this down as a limit.

**Cause.** A pass placed every stream and every prompt in one event.

**Fix.** A pass is a generator that yields after each search: one seat, one band's groups or one prompt's workers. The host continues it through `Environment.call_after_events`,
which on a real station is the next iteration of the asyncio loop. Stations' reports that arrive meanwhile are queued for the next pass, so no stream vanishes under a search.

**Not chosen.**

- A cap of four new jobs per pass, as the review proposed. A pass also revisits every running job and every stale band, so its length would still grow with the fleet.
- Continuing with a timer. A late node's clock lags, so that timer is due at once, and each HTTP call into the node runs all due timers first. The whole pass would still have come before the error's write.
- A thread. The searches are short, but the code around them shares the scheduler's state with the station's handlers, and the simulator must stay deterministic.

**Tests.** `test_no_event_of_the_schedulers_station_places_more_than_one_prompt` fails on 022d613. `test_work_in_steps_lets_the_event_loop_run_between_them` checks the real driver.
The run with 10,000 satellites took 17 hosts, and has not been repeated. The scheduler is no faster than it was.
