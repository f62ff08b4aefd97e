# Second reading: the tests of links between hosts

The fixes of 211, 401, 402, 407 and 408 replaced no test that was there before them. One of their own tests was changed afterwards.

| commit | change | verdict |
| --- | --- | --- |
| Tell a peer on a slow line that its bytes arrive | The proxy of `tests/test_links.py` passes 2 KiB at a time in place of 8 KiB. | Sound. The rate is the same. The gaps shrink from 82 ms to 20 ms, and both are far below the second of silence after which a link is reported. |
| the same | `test_a_link_on_which_bytes_keep_arriving_is_not_broken` waits 150 s in place of 60 s. | Not as strict. Its two steps need 11 s, and took longer because chunks were sent several times. [That is fixed](../bugs/407-healthy-hosts-removed-for-a-faulty-one.md) for this test's two hosts, and the limit is 60 s again. |

That test also had a race. Each worker looked for a flag by itself, so the two could begin their large tensors in different steps, which is a
mismatch. They now begin in a fixed step. The reader made that change, so it needs a reading by someone else.
