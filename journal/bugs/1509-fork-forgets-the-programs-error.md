# A fork forgot the program's saved error

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** A loop changed the state after step 20, and the job refused to go on. A fork of step 20 ran the same program to its end, with a wrong model and exit code 0.

**Cause.** The fork's first record began empty, without the source's `changed_after`.

**Fix.** A fork of the step at which the old job stands inherits the error, and the command says so.

**Test.** Scenario 1509. Its set-up often failed, since the loop's change raced with the thread that copies the state. A loop now waits for the copy of a state of up to 4 KB.

**Cost.** Such a fork needs `--mended` once.
