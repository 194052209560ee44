# Truncation of long chats

**Problem.** A chat that outgrew the context got a 400, and a client that trims its own history usually drops one turn at a time. That changes the start of the prompt, so the prefix cache
misses and the whole context is computed again. Prefill is this system's slowest part: on `small`, 1,840 uncached tokens took 15 s on bands and 46 s on fixed lanes (measured on real processes).

**Constraint.** A chat request carries the whole history and can reach any station, so the cut must be a function of the request that rarely changes as the history grows.

## Where to cut

Cuts lie on a grid of token positions, counted from the conversation's start. Appending turns moves no grid point, and the first point that fits is chosen.

Calculated with the request parser: 4 conversations of 70 turns with the lengths of the workload `chat`, a context of 4,096 and `max_tokens` 256. The figures cover turns 21 to 70, and assume that the previous turn is cached.

| Step | Turns that miss the cache | Computed prompt tokens per turn | Prompt length, mean / least |
| --- | --- | --- | --- |
| The fewest turns | 59% | 2,093 | 3,619 / 2,828 |
| 512 | 40% | 1,336 | 3,511 / 2,701 |
| 1,024 | 25% | 754 | 3,289 / 2,096 |
| **2,048** | **13%** | **308** | 2,853 / 1,445 |

Half the context computes 6.8 times fewer tokens than the minimal cut, and keeps 79% as much. The step is halved until it is at most two thirds of what the system message, the tools and the reply leave,
so that a large one of those does not lose every turn. With halving, clients that vary `max_tokens` stay on the same points.

| Not built | Why |
| --- | --- |
| Drop to half of the context whenever it overflows | The result depends on the total length, so the next request, which resends everything, cuts elsewhere |
| Remember the cut, or ask the prefix cache | The prompt would depend on the station and the time, and `/tokenize` could not reproduce it |
| A grid of bytes, without tokenizing | Bytes per token vary severalfold between digits and prose, and so would the step |

The price of a grid: a message of over two thirds of the context can be dropped although dropping a shorter, older one would have been enough.

## What stays together

System messages stay, wherever they are. No cut lies between a call and its result, also with other messages between them. An agent's single turn can exceed the context,
so a turn that is longer than a step can also be cut before a later call, and keeps its user's message.

A response saves the truncated conversation. Otherwise a chain of `previous_response_id` would reach the 256 KiB limit of saved input. Its grid then counts from the last cut, which gives the same steps.

## Time

Each message is tokenized once, for the grid. Whether a cut fits is decided by rendering it, because only the template knows its overhead. An exponential search from the end renders a few selections of about the context's size.

| Body | Parsing, measured in one process, 3 runs each with the stand-in's and Granite's tokenizer |
| --- | --- |
| 3 messages, which fit | 1 to 2 ms, and 20 ms for the first use of Granite's template |
| 255 messages, 249 kB | 87 to 136 ms |
| 1,023 messages, 140 kB | 134 to 258 ms |
| 1,023 messages, 1.0 MB | 254 to 285 ms |

**Wrong guesses.** The first estimate counted only a call's name and arguments. The notation around short calls made the real step so much larger that a series of 60 calls kept only the last one, so the estimate now includes it.
Rendering the whole conversation first, to see whether it fits, cost about 100 ms for 1,023 short messages with Granite's template. It is now done only if the estimate fits.

## On a cluster

Measured once on real processes, on 3 cores: `small` with a context of 2,048, the `openai` package, alternating stations, and replies of 4 tokens.

| Request | Prompt / cached tokens | Bands | Fixed lanes |
| --- | --- | --- | --- |
| Chat of 900 messages, first request | 1,840 / 0 | 15.3 s | 46.0 s |
| Its next turn, which takes a step | 992 / 48 | 12.0 s | 23.7 s |
| The five turns after that | 1,200 to 2,032 / all but 205 | 6.9 to 14.2 s | 6.7 to 6.9 s |
| A chain of responses, the turn that takes a step | 1,225 / 0 | 10.9 s | 29.9 s |
| Its next turn | 1,633 / 1,228 | 9.9 s | 11.4 s |
