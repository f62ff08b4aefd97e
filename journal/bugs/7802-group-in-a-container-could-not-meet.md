# A group in a rootless container could not meet

Status: fixed.

- **Found by** an independent check of the fixes that followed 0.3.0.
- **How it showed.** A wrapper started each process in a user namespace, or with fewer capabilities, and `init_process_group` failed.
- **Cause.** The fix of 6901 named its file under the launcher's folder in `/proc`, which only a process that may trace the launcher can open. No release had this.
- **Fix.** The launcher hands the file over a local socket, to its own user only. An inherited descriptor was dropped, since many wrappers close those.
- **Test.** Scenario 7802 in tests/attacks. No real container runtime was tried.
- **Cost.** Each running group has one more idle thread in its launcher.
