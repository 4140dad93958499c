# X33: systemd restarted a node with a failing disk without end

- **Found by** a model, by reading. It was not run under systemd.
- **Cause.** A process quarantines its files once, and then exited with code 1. Its restart could quarantine them and copy its ranges again.
- **Fix.** The second damage ends the process with code 74, which `rondo.service` does not restart.
- **Real node.** A preloaded library damaged the identity again after its quarantine. The process exited with 74, and that of 0.5.0 with 1.
- **Test.** `QuarantineTest`.
- **Cost.** Such a node stays down until an operator starts it.
