# A shortage of CPU time

## The question for a machine of its own

Does `lumara` under `chat` keep its promises, and serve in proportion, when 14 cores become 4, 3 or 2 for a minute, if streams pause between passes?
A smaller shell cannot answer it: twelve stations cost as much there, so that 10 planes were congested on 3 cores before any shortage. One machine of 24 cores is the smallest that runs the main job with its client.
