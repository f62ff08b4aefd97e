# Second reading: a notice during a takeover, and the end of a job in its store

An independent review, which wrote neither change, read both and accepts them. The rule is that of [first-round.md](first-round.md).

| commit | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `b7c5917`, a host with notice meets a new leader | Yes. Its set-up demanded a takeover that could not help, which nothing promises. | Yes. Both limits are the same. With the host's own limit of 13 s taken out, the new script fails: the host has not left. |
| `16ebe3f`, a run fails if its store takes no writes at the end | Yes. A store that takes no write after the last commit record is that of a job which was killed then, and D52 demands that its export works. | It has the same fault and the same check of the export, and adds the run's exit code and message. **One demand is gone,** because it can't be met: between the failed run and the next, `export --store` still writes an older step, with a warning. The run's error says so. |
