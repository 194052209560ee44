# Drains

Stopping a host ended the streams of its lanes, and their contexts took minutes to recompute. Both layouts could already move a stream while it decodes,
so a drain only has to tell the stations what to avoid, and to learn when they have done so.

| Option | Verdict |
| --- | --- |
| Spread drains between launchers, as faults are | Not built. Faults belong to the emulation, which node code must not see, and a full restart would forget them |
| Have the controller treat a drained satellite as failed | Not built. Draining a host would move a third of all roles onto busy boards, minutes before it returns |
| One value in the store, read with the poll that stations already make | Built. It needs no controller and no new message. A fixed lane closes as a whole for one satellite |

The value has one entry for the operator and one per stopping host. With a single set, a restarted host would also return a satellite that the operator had drained.

A station cannot hand a connection to another. Waiting for every reply could take half an hour, and ending them at once would break stock clients, which do not resume.
The compromise is 30 s.

Still open: a stopped host's satellites no longer relay, so a station below them has no uplink, whatever was drained. Hosts would have to be interleaved within each
station's view, which would send most exchanges between hosts.
