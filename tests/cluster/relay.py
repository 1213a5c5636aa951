"""relay.py FROM TO: a proxy between unix sockets that carries every connection in one process."""

import asyncio
import sys
from contextlib import suppress


async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    with suppress(ConnectionError):
        while data := await source.read(1 << 16):
            sink.write(data)
            await sink.drain()
    sink.close()


async def carry(from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
    from_server, to_server = await asyncio.open_unix_connection(sys.argv[2])
    await asyncio.gather(copy(from_client, to_server), copy(from_server, to_client))


async def main() -> None:
    await (await asyncio.start_unix_server(carry, sys.argv[1])).serve_forever()


asyncio.run(main())
