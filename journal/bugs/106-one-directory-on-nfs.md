# 106: A second machine emptied the files of a directory on NFS

Status: fixed.

**How it showed.** Two machines were given one `--dir` on NFS. The second was turned away, but had by then renamed the files that it
found empty, which the first was filling. After a restart, confirmed steps were gone. An independent review of `17b4704` found it.

**Cause.** The lock was on the directory, and Linux keeps such a lock to the NFS client that took it.

**Fix.** The empty file `lock` is opened for writing and locked too, before anything is read. If a full disk refuses to create it,
the host starts all the same, and writes nothing until it has that lock. A mount that keeps all locks local (`nolock`) is still
not protected. There was no NFS server to try this on; the scenario imitates its locks.

**Test.** `ownership::a_directory_is_locked_through_a_file_before_anything_in_it_is_changed` in `crates/storage`, which fails without
the fix. Scenario 106 passes.

**Cost.** One more empty file in each directory.

**Review.** An independent review refused locks on files with `ENOLCK`, as NFS does without its lock service. The host started, could never write, and
the job waited for workers that were "on their way". Such a host now exits with the error, as a coordinator did already
(`test_a_host_on_a_share_without_a_lock_service_says_so_and_exits`). By reading, a host that could not create `lock` would later have written over
what another machine had saved there meanwhile. It now refuses to write if that file has appeared
(`a_host_that_could_not_create_the_lock_file_writes_nothing_after_another_machine_has`). Both tests fail without these changes. No real NFS server was
used.

**A second review** read those changes for sound uses that they refuse, and found none. A host whose disk is full or read-only still starts, and a failed look
for `lock` is repeated at the next write.
