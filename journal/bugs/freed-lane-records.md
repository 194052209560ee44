# The slot search read lane records after their array was freed

**Found by** a new test of priority requests on three planes, which failed in three runs of eight with one seed. 318e35e had introduced it.

**Symptom.** The scheduler refused the free slot of a lane at random. A priority request then ended several streams. No token was wrong.

**Cause.** Numba frees an array after its last use, and a record of it holds no reference. `find_slot` passed the last record of a temporary array to a function that allocates first.
On a ring of three columns that allocation has the array's size, and overwrote the record. Longer rings read the freed memory too, which happened to be intact.

**Fix.** The array is created before the loop, and so outlasts it (d3afc30).

**Test.** `test_stream_always_joins_the_only_lane_of_a_short_ring[2]` failed before. `GLIBC_TUNABLES=glibc.malloc.tcache_count=0:glibc.malloc.perturb=165` overwrites freed memory, and showed the bug on long rings too.
