# A link that was down at the start of its contact was never reported

**Found by** a developer, in the log of a run of 2,400 s of the main job on 0c0531a, in the search for [bug 303](303-long-runs.md).

**How it showed.** In the first 2,200 s, 13 prefill jobs restarted after 5 s without a report. Most had under 25 tokens, and three came within 10 s. None ended in an error, but a restart leaves only 3.5 s to catch up.
A simulation of `lumara` with 340 sessions listed the boards that decoding held for about 2 s although the scheduler counted free time on them. One belonged to a full lane that stayed on its fallback pair.

**Cause.** A satellite reported its links only when one went up or down. A cross-plane link that leaves the polar cap during a failure does neither, which happened about once a minute.
The scheduler put a pair on that link. Its passes slid, and stayed on a board that looked idle, and so attracted short prompts.
Seven of the 13 restarts came within 17 s after such a contact's start, which is a correlation and no trace.

**Fix.** A satellite also checks its links 0.1 s after each change of its schedule.

**Wrong guess.** I first suspected a cut-off group with a ground link. No snapshot of those 2,400 s has one.

**Cost.** One timer per satellite, and a report at each such contact.

**Test.** `test_link_is_reported_if_it_is_down_when_its_contact_starts` in `tests/bands/test_blocked_seats.py` fails without the fix. The main job was not rerun by the fix's author.

**Still so.** The scheduler gets no feedback from a worker whose board is busier than it predicts, and only the job's restart replaces that worker.
The same simulation showed one board that was held for about 2 s by passes of streams that had moved away. The other six restarts are unexplained.
