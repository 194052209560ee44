# Driving 1,056 node processes

## The problem

The main job needs about 130,000 frames and 250,000 timer events per second on 32 cores (calculated), no
event may run early, and the cluster must be ready within 30 s in 12 GB. The same physics must also run in
a simulator.

## One environment, two drivers

Link and board physics only push entries onto a timer heap. The simulator shares one heap among all nodes;
a process has its own, and sleeps until the top entry. These choices were made by counting wake-ups, and
their separate gains were not measured:

- The sender decides whether a frame is lost. The failure draw is a keyed hash of link and snapshot, so the
  sender knows whether the link lasts until the arrival, and a node wakes only when one of its own links
  changes. Injected faults cannot be foreseen, so the receiver checks those too.
- An event runs with the clock at its scheduled time, so lateness does not accumulate. After an event that
  is more than 0.5 s late the clock jumps to the present; otherwise a paused node would replay its timers.
- Canceled timers are popped before the wait. At first a wait shorter than the shortest link delay did not watch
  the socket. Now no wait watches the local one ([host-cost.md](host-cost.md#one-wake-up-per-step)).
- Status and the lateness histogram go through shared memory, with a checksum instead of a lock: a node may
  be stopped in the middle of a write.

The simulator takes 5.3 µs of CPU per frame plus board operation, without node logic (measured, 482,688
exchanges on `small`). For 15 million frames that is 80 s (calculated).

Where the physics is ambiguous, the slower reading applies. The 64-byte header counts toward
`max_frame_bytes`. A link's delay is computed once per second as the larger of its values at both ends of
that second, which adds at most about 25 µs on a ground link (calculated).

## Memory and start time

Measured on an idle `lumara`, one run each, on a 32-core host that other work was also using:

| Version | Ready | Proportional set size |
| --- | --- | --- |
| Fork after imports, kernel compilation and `gc.freeze()` | 26.8 s | 14.8 GB |
| Preload each disk in a temporary child | 20.0 s | 12.0 GB |
| Also fill the free chunks of the parent's C heap (rejected) | 20.9 s | 11.7 GB |

The start times mostly reflect the other work. A fork takes 6 to 10 ms and the forks are serial, so they
account for 6 to 11 s.

Private dirty memory of one forked satellite after 10 emulated seconds (measured) explains the rest:

| Version | Most satellites | About every second sampled satellite |
| --- | --- | --- |
| First version | 10.9 MB | not measured |
| Temporary child for the preload | 7.2 to 8.3 MB | 14.0 to 14.6 MB |
| Also a fixed `M_MMAP_THRESHOLD` and `malloc_trim` before the fork | 7.2 MB | 7.2 MB |

- The preload reads every lane's plan, and the reference counts copy each page that it touches.
- The large satellites gained 10 MB while loading their disks. glibc had raised its mmap threshold in the
  parent, so large temporary buffers came from the heap and stayed there. The last row predicts about 9 GB
  for the idle cluster (calculated; not measured at full size).
- Wrong guesses: free slots scattered over the parent's small-object pools (filling them gave 8.1 instead of
  8.3 MB, and slower forks), free chunks in the C heap (above), and NumPy's transparent huge pages (the large
  satellites kept their 10 MB heap with them off).

## An overloaded host does not degrade gently

An idle `lumara` normally has about 3,000 events per second and uses 1.2 to 1.6 cores (measured). One idle
run that got only 15 cores, on a host with a load average above 1,200, had 90,000 events per second, a median
lateness of 196 ms and 20 GB, and did not recover in the minutes that it ran. The likely cause is that late
acknowledgements trigger retransmissions and new routes, which make the host later still. This was not
isolated, and the driver does nothing to prevent it.

## No orphans

Nodes are forked by a supervisor that never starts a thread, so a restart begins from the same state as the
first start. Every process sets `PR_SET_PDEATHSIG` to SIGKILL, which also ends a stopped process and
survives the exec of etcd. Watching a pipe for end-of-file would miss stopped nodes.

The launcher keeps a killed station's port bound but not listening. If it held a listening socket, clients
would wait in the backlog instead of failing over.

## Several hosts

Launchers poll each other five times per second, and the reply carries time, faults and status. This needs
no leader, and a replaced host catches up by the same mechanism as a first start.

- Each launcher moves its clock forward to any later time that a peer reports. A report is always stale, so
  no clock overtakes the fastest, and drift is corrected continuously. One agreement at the start would let
  clocks that differ by 50 ppm drift 0.3 s apart per orbit (calculated), far more than the detection delay.
- An equal split of 33 planes over four hosts put a boundary between planes 8 and 9, which are a pair in the
  `lumara` plan, and a pair exchanges twice per layer. A boundary now moves by up to one plane to separate the
  fewest pairs.
- Datagrams within a host use inherited Unix sockets, and only those between hosts pay for a keyed hash.

This was tested with three launchers on loopback addresses of one machine, which share one monotonic clock.
