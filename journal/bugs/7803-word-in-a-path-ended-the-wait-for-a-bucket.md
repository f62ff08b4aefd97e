# A word in a path ended the wait for a bucket

Status: fixed.

- **Found by** an independent check of the fixes that followed 0.3.0.
- **How it showed.** Token files were in a folder named `certificates`, and a short outage of their server ended every host.
- **Cause.** The whole text of the error, with its URL, was searched for that word. Only five statuses counted as an outage.
- **Fix.** Each sign of a lasting failure has a space, which a URL can't have. Every status from 500 up counts as an outage, except 501.
- **Test.** Scenario 7803 in tests/attacks.
- **Cost.** None is known.
