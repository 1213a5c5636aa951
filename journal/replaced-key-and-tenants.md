# A replaced master key, and tenants

## The problem

`key replace` gives `default` a second key, under the number 1, and rewrites its data. The key table was designed apart from that, with
`key rotate`, which wraps keys again and rewrites nothing. Reading the two together showed that each order lost data:

- A rotation after a replacement wrapped only key 0 again, and destroyed the master key that gives key 1.
- A replacement after a tenant was made left the table under the former master key, so the new recovery key opened no customer's disk.

Number 1 also meant a customer to billing, quotas and erasure, and `default` to hosts, which store it in every disk that they open.

## Options

| | Verdict |
|---|---|
| Keep both commands, and teach each about the other | Two ways to change one key, with four orders to test. Rotation is left out until it can take the place of replacement |
| Refuse each beside the other, and nothing more | The refusals read nodes' copies, and a node that is away can hide a tenant or a second keystore. A refusal that is missed would lose a tenant's key |
| Wrap the table again during a replacement | Needs every node, and the former key still opens the tenant's data from any old drive. `status` would call the replacement done |
| Wrap the table by the key of `default`, and refuse as well | Chosen |

The second keystore already has both keys of `default` under the new master key. So an entry that is wrapped by either is opened by whichever
master key is in use, in any order of events, and a manager needs to keep no former master keys. The refusals then guard only secrecy: a
tenant's key is never replaced, so the former master key would go on opening its data. If they are ever missed, `status` names the number of such tenants.

The refusals need no lock. A manager checks for a replacement after a new key is durable, and a replacement searches the nodes only
after every manager has said that it has the new master key. One of the two sees the other.

## What it costs

A cluster with tenants cannot change its master key. Whoever has the key of `default` and a node's drive has the other tenants' keys:
that key leaves the managers only for a bucket, wrapped by the master key, and for a second site that was given the recovery key.

`cluster-key` had the same trap as rotation. A new cluster key silenced the warning of a master key that is derived from the old one,
whose copies still give it. It is now refused until the master key has been replaced.
