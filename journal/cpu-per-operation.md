# The CPU time of an operation: overlapping the misses

## Problem

The main job's peak was 0.75 of release 0.5.0's. Its profile is flat, and most of it waits for memory: the row store alone had 17.7% of a node's samples.
