# The HTTP API

Platforms need a way in that is scoped to one customer and safe to repeat. The design was made and measured by a model.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where it runs | A thread of each manager, as a client of all managers through `admin::Client` | Calling the commands in process saves a hop. But failover, eras and `outcome_unknown` all live in the client, and would have been written twice |
| The certificate | Made at each start, by an authority whose key is derived from the key to etcd | Files from `init` leave upgraded clusters with none. Hosts have the cluster's key, so any of them could collect tokens. The master key rotates. An authority in etcd would be in every backup |
| Revoking a token | It is trusted for 1 s from when it was asked for, and `token rm` outwaits that | A read for each call doubles a small call's cost. A broadcast cannot reach a manager that is cut off |
| Idempotency | The key's record holds an `Intent`'s id, and its revision is the intent's. Commands already take effect once for each intent | Locking the key needs a lease, and a rule for a holder that dies halfway through 2,000 clones. Deriving the id from the key needs no record, but a repeated `DELETE` would then remove a new disk of that name |
| An image's bytes | NBD, by an attachment | `PUT` through a manager puts guests' data on the machines that run failover, and needs a way from them to hosts' sockets |
| Who offers images | Only a token for all tenants | An offer to a tenant that does not exist is refused, so a tenant could have listed the others |

None of the alternatives was built.

libmicrohttpd needed three things done around it. It decodes a path before the handler splits it, so `disks/a%2Fsnapshots%2Fs` would be another route and `a%00b` would be `a`.
Its timeout begins again with every byte. And it cannot answer a request that is still arriving, so the 408 is written straight to the TLS session.

`GET .../disks/NAME` is a listing with a limit of one, and not `kDiskInfo`. That is paced at 1,000 a second for clients that look for their disks after a failover, and
1,000 calls a second would have filled exactly that queue.

## Calls were taken for a failover

`bench/api_calls.py` sends 1,000 calls a second from ten tenants, a fifth of them changes. All figures are from ten cores of a shared, busy machine, with one run of each unless more are given.

In the first run the calls fell behind although no core was busy. Beside a storm there were 621 a second, with a median of 2.5 s, while the manager used 0.23 of a core.
A manager takes a batch of 16 urgent requests for a rack's takeover, and then sends etcd other batches only every 250 ms. A command's hello, its look-up of names and many of its commits are urgent,
which suits one operator. From the API they filled batches. That held back the API's own reads, and hosts' destages wait in the same lanes.

So the API's client sets `can_wait`, and nothing that a manager does for it is urgent. It now waits for a real failover, and cannot pass for one.
With that, 990 calls a second were answered beside a storm, with a median of 7 to 8 ms.

## Measured

| | No calls | 1,000 calls a second |
|---|---|---|
| Failover of 200 disks | 1.93 s | 1.82 s; 2.32 s before `can_wait` |
| Storm of 60 desktops, p99 of writes, with the manager and etcd on four cores of their own | 3.55, 2.98, 3.13 ms | 4.48, 3.68, 3.39 ms |
| The same, reads | 2.00, 1.47, 1.74 ms | 3.01, 1.74, 1.18 ms |
| Writes, in an earlier and noisier run of the same | 2.2, 14.1, 9.0 ms | 9.1, 21.5, 6.6 ms |
| Writes, with everything on the same ten cores | 1.46 ms | 3.26 ms |

2,000 clones take 0.35 to 0.45 s by one call with a key, and 0.29 to 0.32 s by a command. While one tenant asks flat out for listings of its 6,000 disks, it gets 14 a second.
The others still get 976 calls a second, and their median goes from 4 to 25 ms.

So calls do slow a storm that shares their cores, and writes' p99 was 8 to 26% higher even on separate ones. That remainder is not explained. Each commit is noted on two nodes' drives, which is a guess.

At that rate the API's thread uses 0.25 of a core, the rest of the manager 0.6 to 0.7, and etcd 1.4 to 1.9. Describing a clone takes four reads of etcd, one after another: its name, its record, its image's snapshot and that one's disk.
Answering from the manager's mirror of the records would leave one. That has not been tried.
