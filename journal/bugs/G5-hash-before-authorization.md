# G5: a role without grants blocked all first logins

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** One connection kept 2,000 `CREATE ROLE` statements in flight, and other roles could not log in.
- **Cause.** The password was hashed before the statement was authorized, in the queue that logins use.
- **Fix.** The statement is authorized first. Any role may change its own password, so roles other than superusers also share only four places of that queue.
- **Test.** `LoginOverloadTest.roleWithoutGrantsCannotFillTheHashQueue`.
- **Cost.** One more read of the roles. A fifth concurrent password change by such roles gets `Overloaded`.
