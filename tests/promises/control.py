"""Episodes in which the control plane is hit just when a repair needs it, or forgets."""

import shutil

from cluster import ETCD, wait_for
from faults import RECOVERY_SECONDS, Stuck, seats
from sharing import await_return, lodgers

# How a controller's log tells that it has begun or finished a change of a guest's seats.
RESEATING = ("building a|calling the standby|takes the seat|takes a fourth seat|retiring its seat|"
             "giving up the fourth|goes on without")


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


def _swap_etcd(faults, keep_as, put_back):
    faults.kill(*ETCD)
    faults.lose_calls_of(faults.cluster.gateways)  # They start again when etcd goes back.
    data = faults.cluster.folder / "etcd"
    data.rename(data.with_name(keep_as))
    data.with_name(put_back).rename(data)
    faults.restart()


def _members(faults):
    guests = wait_for(faults.cluster.status, RECOVERY_SECONDS)["guests"]
    return {guest["name"]: {each["host"] for each in guest["replicas"]} for guest in guests}


def _recover(faults, names):
    """Their seats moved under the old copy, so the newest is old to them (G9)."""
    def are_serving():
        guests = {name: faults.cluster.manage(f"/v1/guests/{name}") or {} for name in names}
        for name, guest in guests.items():
            if "etcd is older" in guest.get("reason", ""):
                faults.operate("recover", name, "--force")
        return all(guest.get("state") == "serving" for guest in guests.values())

    faults.linger(3)
    wait_for(are_serving, RECOVERY_SECONDS, every=0.5)


def old_etcd(how, faults):
    """Under running nodes, etcd goes back to a copy, and later to its newest data.

    Since the copy, one guest was deployed, and another has left a seat whose host is still away.
    That host comes back under the old etcd, with a stale ledger.
    """
    data = faults.cluster.folder / "etcd"
    faults.kill(*ETCD)
    copied = {name: set(seats(guest)) for name, guest in faults.guests.items()}
    shutil.copytree(data, data.with_name("etcd-old"))
    faults.heal()
    with lodgers(faults, 1) as newer:
        faults.kill(faults.seat(faults.guests["busy"]))
        faults.linger(3)
        with faults.claim("unlisted", newer):
            earlier = faults.cluster.decisions_logged(RESEATING)
            _swap_etcd(faults, "etcd-newest", "etcd-old")
            faults.linger(6)
            if how == "with-repair":
                faults.kill(faults.seat(faults.guests["large"]))
            faults.linger(2)
            members = _members(faults)
            faults.kill(*ETCD)
            # A status misses a fourth seat, and one that left and was given to the same host again.
            reseated = faults.cluster.decisions_logged(RESEATING) - earlier
            _swap_etcd(faults, "etcd-old", "etcd-newest")
            shutil.rmtree(data.with_name("etcd-old"))
            _recover(faults, [name for name in copied if members[name] != copied[name] or reseated[name]])
            faults.heal()
        faults.linger(1)
