"""Lets a script of seats_lab run some commands with release 0.4.0, and the others with this checkout."""
import functools
import os

import seats_lab
from ops_kit import release

THIS_CHECKOUT = seats_lab.COMMAND


@functools.cache
def released(lab):
    os.environ["TALLOWPAY_AOT"] = "off"
    return release("391be1ff", lab.root) + "/tallowpay"


def use(lab, old):
    print("--- " + ("0.4.0" if old else "this checkout"))
    seats_lab.COMMAND = released(lab) if old else THIS_CHECKOUT
