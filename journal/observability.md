# Watching the job without slowing it

Status: current.

**The problem.** The leader is one thread, and every step waits for it several times. An operator wants a screen, a page,
metrics and timelines out of it, and none may cost goodput.

## Where the page runs
On a thread of its own, which asks the leader's loop for a status twice a second and renders the JSON and the metrics
once from each. Asking the loop for every request was the other option; `instep status` does that, so it could be
measured. One drill of 32 hosts x 8 workers at 300 ms, on a machine that was busy with other work (load about 80 on 32
cores), in windows of 6 s in this order:

| load on the coordinator | leader's thread, cores | median step, ms |
| --- | --- | --- |
| none | 0.059 | 360 |
| 1,528 HTTP requests a second | 0.059 | 361 |
| none | 0.063 | 358 |
| 1,461 a second | 0.066 | 360 |
| none | 0.069 | 340 |
| 2,191 a second | 0.075 | 329 |
| 171 `instep status` a second | 0.163 | 326 |

The step time follows the machine's other work, not the requests. A status costs the loop about 0.5 ms with its
connection, so 1,500 a second would have taken most of the thread, and two a second take a thousandth of it at most.
Not measured: 2,048 workers, where a status lists eight times as many.

The page shares the process's descriptors with the job's links, so it keeps 64 connections, the oldest making way. That
is why it is hyper under an accept loop of ours, and not a framework's server.

## Behind the token, over plain HTTP
| option | verdict |
| --- | --- |
| the token as a password | no: it would cross the network in clear, and it lets one join and stop the job |
| HTTPS with the job's throw-away certificate | no: a browser can't bind it to the token, so it teaches clicking through warnings |
| a challenge answered in JavaScript | no: Prometheus can't, and browsers have no WebCrypto over plain HTTP |
| a random key for each coordinator | no: links and scrape configurations would break at each restart |
| an HMAC of a fixed label under the token | chosen: every coordinator has the same, and it opens nothing that can write |

All but the last were set aside on reasoning alone. With no token the `Host` header must be loopback, since any web site
can point a name of its own there.

## Live goodput
The real figure needs the compute time and the fault schedule, and the leader has neither. It takes the fastest host's
median for the first, and the workers that it hears for the second. The median matters: a step whose gradients were
carried shows no compute of its own, and five such steps in 64 pulled the mean of a 500 ms compute down to 473.

In two drills of 26 x 8 workers with vanishing hosts, pauses and a slow host, the page said 0.91 and 0.92 after a minute,
over its last 64 steps. The reports said 0.912 and 0.923, over the whole runs. That flatters it: stand-ins start at once,
while a real worker spends seconds importing, unseen.

## Timelines
The leader already hears when each host closes and votes, so a trace is two pushes a host, kept for 256 steps. Nothing
is switched on and no clocks are aligned. The price is that a message's flight is inside compute or the exchange, and
that the workers of one host aren't told apart. Tracing in the agents would show both, and was not built.

The file was opened in Perfetto's own interface (v52), whose importer reported no errors. That showed one wrong guess:
each host's row had a slice for the last round's negotiation, which was empty, because the leader seals in the same
instant as it hears the last host. Negotiation takes time only in earlier rounds, as batching.

## What testing `status` found
Each holdup is made for real: a proxy that stops passing bytes, one thread of an agent stopped with ptrace, a store
renamed away, two etcd members paused.
- A host that started while the shared directory was away created it anew, and the job went on with a "store" that was
  a local folder. Now only a coordinator creates it.
- `evict` waited as long as `--patience` for a commit to ride on, so it couldn't free a step from a worker that hung.
- A first snapshot that couldn't be saved was shown as a want of workers.

The grid was judged at 2,048 workers from a real status whose hosts were replaced by 128 x 16 made-up ones. It takes
about 450 pixels at a width of 1,280, and one silent worker stands out.
