# Two builds that can't work together

Status: current.

**The problem.** Two builds between releases both had protocol version 8. They trained together, and then `instep status` failed with "invalid utf-8", since a message had gained a field.
The version is raised once for each release, so it says nothing about the builds in between. And a refusal named only protocol versions, which no user knows.

| option | verdict |
| --- | --- |
| Raise the version with every change of a message | Branches that are merged take the same number, and somebody forgets. |
| Compare the commits | It refuses builds that work together, such as a coordinator with a fix beside running hosts. |
| Compare a hash of the golden file that describes every message (chosen) | A test already fails unless that file is current, so nobody can forget. |

The greeting has a fixed size, which every release expects. So the hash and 12 characters of `instep --version` take half of the nonce, which keeps 128 bits.
A further exchange after a refusal could carry a longer name, but would keep a stranger's connection open. The releases so far are named by a table, and they name only the protocol versions themselves.
A worker and its agent compare the same hash.

**What it misses.** A message whose meaning changes while its layout stays. That still takes a new version.
