# W246: `eachRow` delivered a row twice

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** After a resend, the row callback of `DELETE … RETURNING` ran twice for one deleted row.
- **Cause.** The Node.js driver passes rows to the callback while it parses them, also those of a response that has timed out or lost to a speculative execution. Reads had the same defect.
- **Fix.** The driver gets no row callback. The plug-in passes on the rows of the one response that ends the request or page.
- **Cost.** The first row of a page reaches the callback only when the page is complete.
- **Tests.** "late response, and the copy gets a result" and "late response for each page" in `driver-tests/resends/outcomes.py`.
