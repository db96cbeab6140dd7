"""Episodes in which the control plane is hit just when a repair needs it."""

from cluster import ETCD, wait_for
from faults import RECOVERY_SECONDS, Stuck, seats
from sharing import await_return


def _leaders(faults):
    """The leading controller's status, and etcd's leader, once all their peers are ready."""
    def both():
        controllers = (faults.cluster.status() or {}).get("controllers", [])
        if [each["state"] for each in controllers] != ["up"] * len(faults.cluster.controllers):
            return None
        member = faults.cluster.etcd_leader()
        return member and faults.look() and (next(c for c in controllers if c["leader"]), member)

    with faults.claim("recovers") as window:
        leaders = wait_for(both, RECOVERY_SECONDS)
        window["recovered"] = bool(leaders)
    if not leaders:
        raise Stuck(faults.episode)
    return leaders


def worst_machine(how, faults):
    """The leading controller's machine fails, and etcd's leader with it.

    One guest is first moved to the gateway there, so that it loses a seat and its gateway at once.
    """
    faults.grow(controllers=3)
    controller, _ = _leaders(faults)
    nodes = [name for name, node in faults.nodes.items()
             if node["machine"] == controller["machine"]]
    gateway = next(each for each in nodes if each in faults.cluster.gateways)
    unlucky = faults.random.choice(faults.seated_on(nodes, 1) or faults.names)
    wait_for(lambda: faults.operate("move", unlucky, gateway), 60)
    faults.linger(1, 2)
    controller, member = _leaders(faults)
    with faults.short_pause():
        getattr(faults, how)(*nodes, controller["id"], member)
        faults.linger(3, 4)
        faults.heal()
    await_return(faults, [unlucky], gateway)


def frozen_member(victim, faults):
    """The probe loses a node with etcd whole, and then with each member just frozen, in turn.

    Whichever member the leading controller uses is thus frozen once, unless it changes member.
    """
    for member in (None, *ETCD):
        _, leader = _leaders(faults)
        guest = faults.guests["clock"]
        node = guest["gateway"] if victim == "gateway" else faults.random.choice(seats(guest))
        is_compared = faults.has_spares and member != leader  # An election does take time.
        with faults.short_pause():
            with faults.claim("repairs", ["clock"] if is_compared else []) as window:
                window["frozen"] = member
                if member:
                    faults.pause(member)
                faults.linger(0, 0.1)
                faults.kill(node)
                faults.linger(2.5)
            faults.heal()
