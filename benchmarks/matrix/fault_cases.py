"""The single faults of fault_matrix and soak."""

from matrix.scenario_runner import format_fault

RECOVERY_ACTIONS = {"kill": "restart", "pause": "resume", "isolate": "heal",
                    "fill_disk": "free_disk"}
FAILURE_DURATION_S = 5
LEADER_TARGETS = {"controller": "controller-leader:region-0", "store": "store-leader"}


def format_outage(at_s: float, action: str, target: str, **keys: object) -> str:
    """Returns the [[fault]] tables of a fault and of its recovery, if it has one."""
    text = format_fault(at_s, action, target, **keys)
    if action in RECOVERY_ACTIONS:
        text += format_outage(at_s + FAILURE_DURATION_S, RECOVERY_ACTIONS[action], target)
    return text


def list_cases(at_s: float, targets_by_role: dict[str, str]) -> dict[str, str]:
    """Returns the [[fault]] tables of each case, by its name."""
    cases = {}
    for role, target in targets_by_role.items():
        for action in RECOVERY_ACTIONS:
            cases[f"{role}_{action}"] = format_outage(at_s, action, target)
        for disk in ("kept", "old", "empty"):
            cases[f"{role}_restart_{disk}"] = format_outage(at_s, "restart", target, disk=disk)
    for role, peer_groups in {"relay": ("controllers", "origins", "viewers"),
                              "controller": ("stores", "relays", "viewers")}.items():
        for peers in peer_groups:
            cases[f"{role}_without_{peers}"] = format_outage(
                at_s, "isolate", targets_by_role[role], peers=peers)
    for direction in ("inbound", "outbound"):
        cases[f"relay_without_{direction}"] = format_outage(
            at_s, "isolate", targets_by_role["relay"], direction=direction)
    return cases
