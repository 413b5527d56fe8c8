"""HTTP/2's framing, for what the h2 library cannot do or is too slow for."""

import struct

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
ACK = END_STREAM = 1
END_HEADERS = 4
_HEAD = struct.Struct("!IBI")

# Its kind, flags, stream and payload.
Frame = tuple[int, int, int, bytes]


def pack(kind: int, flags: int, stream: int, payload: bytes) -> bytes:
    return _HEAD.pack(len(payload) << 8 | kind, flags, stream) + payload


def opening(settings: dict[int, int]) -> bytes:
    payload = b"".join(struct.pack("!HI", *setting) for setting in settings.items())
    return b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + pack(SETTINGS, 0, 0, payload)


def split(data: bytes) -> tuple[list[Frame], bytes]:
    """The whole frames, and what is left."""
    whole, at = [], 0
    while (start := at + _HEAD.size) <= len(data):
        size_and_kind, flags, stream = _HEAD.unpack_from(data, at)
        if (end := start + (size_and_kind >> 8)) > len(data):
            break
        whole.append((size_and_kind & 255, flags, stream, data[start:end]))
        at = end
    return whole, data[at:]
