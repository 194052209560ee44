# Where the main job's time goes

## The question

Before any speed work: which phase of a request is furthest from its limit, and are the boards busy, or waiting?
The answer needs the main job on 32 cores that run nothing else.
