# The log of the loss lacked its end

Status: fixed.

- **Found by** an independent check of 0.3.0.
- **How it showed.** Under `--save-every`, a coordinator that ended within 2 s of a commit left up to a whole interval out.
- **Cause.** A report waited for a gap from its step's commit on, and a coordinator exited without writing what waited.
- **Fix.** The wait counts from the report's arrival, and a coordinator that gets SIGTERM writes all committed steps first.
- **Test.** Scenarios 6104 and 6208.
- **Cost.** None.
