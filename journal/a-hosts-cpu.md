# A host's CPU

## The cipher between machines

A profile of the whole site showed `strcmp` in hosts and in logs. It was OpenSSL 3.0, which looks its parameters up by name for each record.
Storms on one machine had hidden that, and the cipher's whole cost, since they use no TLS by default.

ns to seal a record of AES-128-GCM, in a loop, on an AMD EPYC with VAES:

| Bytes | 104 | 4,212 | 16,384 |
|---|---|---|---|
| OpenSSL 3.0 | 353 | 1,069 | 3,447 |
| libgcrypt 1.10 | 174 | 948 | 3,234 |
| **Intel's ipsec-mb 1.3** | 60 | 327 | 957 |
| That, on four threads at once | 258 | 421 | |

In one storm of 360 desktops with TLS, every other host had the change. The cipher went from 9.4% of a host to 3.3%, and a request from 83 µs to 78.

It costs a dependency that only x86-64 has, so OpenSSL stays for other processors, and is the model in `gcm_test`. Each call of the library clears one global error code, which is why threads slow each other.
Nothing changes on the wire.
