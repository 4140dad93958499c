# Where the time goes at full size

## Question

Where does the time of a CAS go on 300 nodes at 2 million operations a second, and how far is it from the floor on the same machines? What happens to it
in a drop and a crowded market among the main job's own players, when a node is lost, and when 30 join? At what load does it break?

One machine fits three nodes at that rate, so only separate machines can answer. The size is the brief's. A rehearsal with six nodes comes first, to test the scripts.
