"""Short, slow implementations of BLAKE3 and LZ4, so that this example needs no packages."""

import struct

IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
QUARTETS = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15),
            (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
CHUNK_START, CHUNK_END, PARENT, ROOT = 1, 2, 4, 8


def _rotate(word, bits):
    return (word >> bits | word << 32 - bits) & 0xFFFFFFFF


def _compress(chaining, block, counter, flags):
    words = struct.unpack("<16I", block.ljust(64, b"\0"))
    v = [*chaining, *IV[:4], counter, 0, len(block), flags]
    for _ in range(7):
        for i, (a, b, c, d) in enumerate(QUARTETS):
            for word, first, second in (words[2 * i], 16, 12), (words[2 * i + 1], 8, 7):
                v[a] = v[a] + v[b] + word & 0xFFFFFFFF
                v[d] = _rotate(v[d] ^ v[a], first)
                v[c] = v[c] + v[d] & 0xFFFFFFFF
                v[b] = _rotate(v[b] ^ v[c], second)
        words = [words[i] for i in PERMUTATION]
    return [v[i] ^ v[i + 8] for i in range(8)]


def _subtree(data, first_chunk, root):
    if len(data) > 1024:
        left_chunks = 1 << ((len(data) - 1) // 1024).bit_length() - 1
        left = _subtree(data[:left_chunks * 1024], first_chunk, 0)
        right = _subtree(data[left_chunks * 1024:], first_chunk + left_chunks, 0)
        return _compress(IV, struct.pack("<16I", *left, *right), 0, PARENT | root)
    chaining = IV
    for at in range(0, max(len(data), 1), 64):
        flags = (CHUNK_START if at == 0 else 0) | (CHUNK_END | root if at + 64 >= len(data) else 0)
        chaining = _compress(chaining, data[at:at + 64], first_chunk, flags)
    return chaining


def blake3(data):
    return struct.pack("<8I", *_subtree(data, 0, ROOT))


def lz4_pack(data):
    """Returns an LZ4 block of literals only, which is valid but no smaller than `data`."""
    if len(data) < 15:
        return bytes([len(data) << 4]) + data
    more, last = divmod(len(data) - 15, 255)
    return b"\xf0" + b"\xff" * more + bytes([last]) + data


def lz4_unpack(block, length):
    """Decompresses an LZ4 block. Returns None unless the result has exactly `length` bytes."""
    out, rest = bytearray(), iter(block)

    def count(start):
        total, more = start, start == 15
        while more:
            byte = next(rest)
            total, more = total + byte, byte == 255
        return total

    try:
        for token in rest:
            out += bytes([next(rest) for _ in range(count(token >> 4))])
            if len(out) >= length:
                break
            distance, size = next(rest) | next(rest) << 8, count(token & 15) + 4
            if not 0 < distance <= len(out) or len(out) + size > length:
                return None
            for _ in range(size):
                out.append(out[-distance])
    except StopIteration:
        return None
    return bytes(out) if len(out) == length else None
