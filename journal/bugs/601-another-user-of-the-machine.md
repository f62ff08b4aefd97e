# 601: Another user of the machine could operate a job that had no token

Status: fixed.

**How it showed.** A second user exported the model, stopped the job, and made the leader send a private file to a
server of theirs, by way of the options in a store's URL. An independent review of `17b4704` found it.

**Cause.** Without a token, every connection from loopback was trusted.

**Fix.** Without a token, each end asks the kernel who owns the other end's socket, and goes on only if that is its own
user (`crates/net/src/same_user.rs`). The dialler checks too, since a false coordinator could name such a store to a
host. A socket that has been closed is refused, because the kernel may list it as root's. The page of `--http` makes
the same check for every path but `/health`, which tells nothing of the job and is for whatever restarts the process.

**Test.** `tests/test_other_users.py`, which fails without the fix and needs root. Scenario 601 passes.

**Cost.** One netlink query at each end of a connection without a token. Any other user, root included, now needs a
token to operate the job, or to read its page and metrics.

**A first attempt** read /proc/net/tcp whenever the query found no socket, which took 75 ms on a busy machine. A test of hosts
that wake from a pause then failed in four runs of seven, and in none of six once the table was read only where the query never works.

**Review.** An independent review read the change, and found no fault. It ran no further case.

**A review of the page's check** got `/health` as another user, and `/metrics` as the job's user with `HEAD`, from an IPv6 socket, from another loopback
address, after closing its sending side, and 2,000 times in a row. Only a socket that is bound to the interface, as by `curl --interface lo`, was wrongly
refused, since the query to the kernel named none. It now names loopback, and the last test of `tests/test_other_users.py` fails without that. A scraper of
another user needs a token, as documented.

**A further review** ran the job in user namespaces. As user 1000 it refused another user, but as "nobody" it did not. That is [fixed](nobody-in-a-user-namespace.md).
