"""Reads a host's cache file with the master key alone, as docs/dev/formats describes it."""

import ctypes
import hmac
import struct
from pathlib import Path
from typing import Iterator

from .stamp import SECTOR

BLOCK, CHUNK, CHECKSUM = 4096, 1 << 20, 4
CHUNK_HEADER = struct.Struct("<4xI24xI4x")  # Its version, and how many runs follow.
RUN = struct.Struct("<16xQ2xH")  # Its first tag, and how many blocks.
PIECE_HEADER = struct.Struct("<8s4xHBB16x")  # Its key's owner, size, sectors and compression.
VERSION, FIRST_PATCH = 2, 1 << 40
UNCOMPRESSED, LZ4 = 0, 2
AES256, GCM_SIV, SET_TAG = 9, 16, 80  # As gcrypt.h numbers them.

_gcrypt, _lz4, _zstd = map(ctypes.PyDLL, ("libgcrypt.so.20", "liblz4.so.1", "libzstd.so.1"))
_gcrypt.gcry_check_version(None)


def master_key(folder: Path) -> bytes:
    if (file := folder / "master.key").exists():
        return bytes.fromhex(file.read_text())
    return _derive(b"".join((folder / "certs" / "client.key").read_bytes().split()), b"master")


def packed_sectors(master: bytes, zone: bytes) -> bytes:
    """What the pieces in the start of a file hold, apart from zeros and whatever is damaged."""
    tenant = _derive(master, b"default tenant")
    return b"".join(sectors for block, pieces in _blocks(zone)
                    for sectors in _unpack(tenant, block, pieces))


def _blocks(zone: bytes) -> Iterator[tuple[int, bytes]]:
    for chunk in range(1, len(zone) // CHUNK):
        header, at = zone[chunk * BLOCK : (chunk + 1) * BLOCK], chunk * CHUNK
        version, count = CHUNK_HEADER.unpack_from(header)
        if version != VERSION or (end := CHUNK_HEADER.size + count * RUN.size) > BLOCK:
            continue
        runs = RUN.iter_unpack(header[CHUNK_HEADER.size : end])
        tags = (tag for first, length in runs for tag in range(first, first + length))
        for tag, (size,) in zip(tags, struct.iter_unpack("<H", header[end:])):
            at += CHECKSUM + size
            yield tag % FIRST_PATCH, zone[at - size : at]


def _unpack(tenant: bytes, block: int, pieces: bytes) -> Iterator[bytes]:
    while len(header := pieces[: PIECE_HEADER.size]) == PIECE_HEADER.size:
        owner, size, sectors, codec = PIECE_HEADER.unpack(header)
        body, pieces = pieces[len(header) : len(header) + size], pieces[len(header) + size :]
        if plain := _decrypt(_derive(tenant, b"blocks", owner), block, header, body):
            yield _decompress(codec, plain, (sectors & 15) * SECTOR)


def _derive(key: bytes, purpose: bytes, subject: bytes = b"") -> bytes:
    info = b"millpond " + purpose + b":" + subject
    return hmac.digest(hmac.digest(b"", key, "sha256"), info + b"\1", "sha256")


def _sized(data: bytes) -> tuple[bytes, ctypes.c_size_t]:
    return data, ctypes.c_size_t(len(data))


def _decrypt(key: bytes, block: int, header: bytes, body: bytes) -> bytes | None:
    cipher, plain = ctypes.c_void_p(), ctypes.create_string_buffer(len(body))
    errors = [
        _gcrypt.gcry_cipher_open(ctypes.byref(cipher), AES256, GCM_SIV, 0),
        _gcrypt.gcry_cipher_setkey(cipher, *_sized(key)),
        _gcrypt.gcry_cipher_setiv(cipher, *_sized(block.to_bytes(12, "little"))),
        _gcrypt.gcry_cipher_authenticate(cipher, *_sized(header[:16])),
        _gcrypt.gcry_cipher_ctl(cipher, SET_TAG, *_sized(header[16:])),
    ]
    assert not any(errors), errors
    refused = _gcrypt.gcry_cipher_decrypt(cipher, plain, ctypes.c_size_t(len(body)), *_sized(body))
    _gcrypt.gcry_cipher_close(cipher)
    return None if refused else plain.raw


def _decompress(codec: int, body: bytes, length: int) -> bytes:
    if codec == UNCOMPRESSED:
        return body
    plain = ctypes.create_string_buffer(length)
    if codec == LZ4:
        given = _lz4.LZ4_decompress_safe(body, plain, len(body), length)
    else:
        given = _zstd.ZSTD_decompress(plain, ctypes.c_size_t(length), *_sized(body))
    assert given == length
    return plain.raw
