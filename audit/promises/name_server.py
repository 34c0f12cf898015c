"""A name server for the scenario `names`: nodeN.test is 10.77.N.2, and has no other kind of address."""

import re
import socket

server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("", 53))
print("up", flush=True)
while True:
    query, caller = server.recvfrom(512)
    question = query[12 : query.index(0, 12) + 5]
    known = re.match(rb"(?s).node(\d+)\x04test\0", question)
    wants_ipv4 = bool(known) and question.endswith(b"\0\1\0\1")
    header = query[:2] + bytes([0x85, 0x80 if known else 0x83, 0, 1, 0, wants_ipv4, 0, 0, 0, 0])
    answer = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + bytes([10, 77, int(known[1]), 2]) if wants_ipv4 else b""
    server.sendto(header + question + answer, caller)
