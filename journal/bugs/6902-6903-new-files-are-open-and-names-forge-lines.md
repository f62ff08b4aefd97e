# Another user could read a new store, and a host's name could forge lines

Status: fixed.

- **Found by** an independent check of 0.3.0.
- **How it showed.** Under the usual umask, another user exported the model from a `file://` store and read the log of the loss. A `--name` with a line break began a line of the leader's log.
- **Cause.** Only the ledger and the pieces were private, and only `--program-version` was checked.
- **Fix.** A store's folder that instep creates has mode 700, and the log and the charts have 600. `--name` and `--zone` pass the check of a version.
- **Test.** Scenarios 6902 and 6903, and tests/test_nothing_is_open.py, which lists a fleet's files.
- **Cost.** Whoever shares a store with other users must create its folder.
