# W248: a resumed restore of a cluster lacked all roles

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** The contact node was killed just after the schema had appeared. The repeated command succeeded, and left the target's own superuser in place of the source's roles.
- **Cause.** The first step wrote the schema and then the roles, and a resumed restore skips that step if there is a schema.
- **Fix.** One transaction writes both.
- **Cost.** None.
- **Test.** `RestoreServiceTest.schemaNeverAppearsWithoutTheRoles`.
