#!/usr/bin/env python3
"""Network 1 is down, and an operator asks `baton console` for a link. In the control network 2 is down."""

import http.client
from urllib.parse import urlsplit

from _common import CONTROL, Line, conclude, fail_network, sleep, text

line = Line(text(both=True, rack='"127.30.2.1"'))
fail_network(2 if CONTROL else 1)
sleep(3)
place = urlsplit(line.must("console").split()[0]).netloc
try:
    (link := http.client.HTTPConnection(place, timeout=5)).request("GET", "/")
    answer = link.getresponse().status
except OSError as error:
    answer = error
conclude(answer != 200, f"the link leads to {place}: {answer}")
