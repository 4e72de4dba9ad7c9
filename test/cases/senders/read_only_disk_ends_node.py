#!/usr/bin/env python3
"""A node that joins its group while its disk is read-only ends with status 1, and does not wait for the disk to mend.

A lone edge takes a span and stops. One folder of its data, and then all of it, is read-only while it starts again.
Each time it must wait, and then take another span, and all must count.

--control: the disk stays writable.
"""
from lib import *

def mount(*args): subprocess.run(["mount", *args], check=True)
up()
send(request("shop", [span("op")]))
data, ended, sent = f"{WORK}/{name()}/data", [], 1
for folder in (data + "/ring", data):
    stop(name(), signal.SIGINT)
    if folder != data: shutil.rmtree(folder); os.mkdir(folder)  # the node has to stamp it, after it has joined
    mount("--bind", folder, folder)
    mount("-o", "remount,bind," + ("rw" if CONTROL else "ro"), folder)
    log = f"{WORK}/{name()}.log"
    before = os.path.getsize(log)
    start(name())
    until(lambda: CONTROL or PROCS[name()].poll() is not None or open(log).read()[before:].count("read-only file system") >= 2)
    mount("-o", "remount,bind,rw", folder)
    if PROCS[name()].poll() is not None:
        ended.append(f"status {PROCS[name()].returncode}: {open(log).read().splitlines()[-1]}")
        start(name())
    send(request("shop", [span("op")])); sent += 1
    settle()
    subprocess.run(["umount", "--lazy", folder], check=True)
verdict(ended + [f"{counts()} of {sent}"] * (counts() != {("shop", "op"): sent}), "a read-only disk ended the node")
