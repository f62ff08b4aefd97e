# Mixes that the job misjudged

Status: fixed.

An independent review of the data sets found these. Their tests are in tests/test_data_mix.py and tests/test_tokens_in_a_bucket.py.

| how it showed | cause | rule |
| --- | --- | --- |
| A mix of 300 sets was resumed with another batch. Of 7,500 items, 900 were trained twice and 900 never, in silence. | The job kept 256 orders, and forgot sets that a step had not read, although their passes went on. | A job with a mix forgets none. |
| A program that replaced its mix by one of the sets skipped items of that set, in silence. | Only a worker that had a mix compared it. | The worker that reads the mix's next position from one of the job's sets is refused. |
| A fork that skipped the position of a change of weights was refused. | No step had dealt that stage's start, so it looked like a change to the past. | The job's own stages say how far each has dealt. Once it has any, only a new first stage can be such a change. |
| A held-out mix was refused when its loader read ahead into a step. | The same. | A mix of sets that the job has never read can repeat no item, and enters. |
| A pattern with two `**` gave some files on a disk several times, and a pattern left out a link whose file was missing. | `glob` and `isfile`. | Each match counts once, and only folders are left out. |

The first row did not show for 300 sets that a program made together and mixed by hand, since those all count as in use.
