# Cold JVMs

## Problem

A node that has just started runs at a fifth of its speed, and needed 30 s of full load to reach 90% of its peak. That delays restarts, and joining
nodes fail requests meanwhile.
