# W244: a status depended on the application's variables

- **Found by** a tester (a model), on release 0.7.0, in Go.
- **Symptom.** `GetStatus` returned `ABORTED` for an applied write, after the application had reused the variable of the partition key.
- **Cause.** The plug-in asks for the transaction ID by sending the write again, and the driver encoded the variables again. Java and Node.js had the same defect with buffers and collections.
  Their calls are asynchronous, so there a resend could also apply a second time, in another partition.
- **Fix.** Each write encodes its values once. Java copies them at the call, also in `rondo-client`. Go and Node.js learn the types only when the driver builds a frame, so they record the bytes there. Python already did.
  If gocql prepares again and gets other types while a copy may have run, the plug-in sends no further copy and queries the status: other bytes would not find the first outcome.
- **Rejected.** A deep copy of the values. It would follow a custom marshaler's pointers into objects that other threads change, and in JavaScript it loses private fields.
  Wrapping each value in a marshaler would have changed what gocql's observers see, and cannot reach `Batch.Bind`.
- **Cost.** One copy of the values for each write. The Go plug-in reads and sets a few unexported fields of gocql by reflection. The Node.js plug-in wraps three more private methods.
- **Tests.** "variable is reused …" in `driver-tests/resends/outcomes.py`; `bound_values_test.go`; `RondoClientTest.resendsTheValuesOfTheCall`.
