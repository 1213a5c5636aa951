"""What cinder_services.py and nova_compute.py share. Each must import this first."""

import json
import os
import sys
import traceback

# Otherwise eventlet asks name servers by itself.
os.environ["EVENTLET_NO_GREENDNS"] = "yes"

import eventlet  # noqa: E402

eventlet.monkey_patch()

from eventlet import tpool  # noqa: E402
from oslo_log import log  # noqa: E402
from oslo_utils import netutils  # noqa: E402

LOOPBACK = "127.0.0.1"


def keep_to_loopback(event, arguments):
    if event in ("socket.connect", "socket.sendto") and isinstance(arguments[1], tuple):
        host = arguments[1][0]
    elif event in ("socket.getaddrinfo", "socket.gethostbyname"):
        host = arguments[0]
    else:
        return
    if isinstance(host, str) and host not in (LOOPBACK, "localhost"):
        print(f"OpenStack has tried to reach {host}", *traceback.format_stack(), file=sys.stderr)
        os._exit(1)


sys.addaudithook(keep_to_loopback)
# These would look for a route to the outside.
netutils.get_my_ipv4 = lambda: LOOPBACK
netutils.get_my_ipv6 = lambda: "::1"


def serve(service):
    """Each line of input is a list in JSON: the name of a method, and its arguments."""
    while line := tpool.execute(sys.stdin.readline):
        name, *arguments = json.loads(line)
        try:
            answer = {"result": getattr(service, name)(*arguments)}
        except Exception:
            answer = {"error": traceback.format_exc()}
        print(json.dumps(answer), flush=True)
    os._exit(0)


def log_to_stderr(conf, project):
    conf.set_override("use_stderr", True)
    log.setup(conf, project)
