"""Applies a scenario's faults to the nodes of one host, on that host's clock."""

import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from hosts.host import POLL_INTERVAL_S, Node, Run, sleep_until
from hosts.layout import RunError
from hosts.scenario_file import Table, list_faults

ACTIONS = ["kill", "restart", "pause", "resume"]
# A node is asked whether it leads until this long before a fault. If it were asked at the fault's
# time on a host with a late clock, it could already have succeeded the leader, and would fail too.
LEADER_QUERY_LEAD_S = 0.5
# An overloaded leader answers late, so the queries last this long, and the last answer counts.
LEADER_QUERY_DURATION_S = 10


def validate_faults(scenario: Table, source: Path) -> None:
    for fault in scenario.get("fault", []):
        if fault["action"].lower() not in ACTIONS or fault.get("disk", "").lower() == "old":
            raise RunError(f"{source}: the fault {fault} needs the testbed; on separate machines, "
                           f"the actions are {', '.join(ACTIONS)}, with a kept or an empty disk")


def fetch_leader_state(run: Run, node: Node, end_unix_s: float) -> Table:
    """Asks at least once, and then until `end_unix_s`. Returns the last answer."""
    target = "/v1/leader" if node.role == "controller" else "/v1/store/state"
    state: Table = {}
    while True:
        timeout_s = max(end_unix_s - time.time(), LEADER_QUERY_LEAD_S)
        if body := run.fetch_node_body(node, target, timeout_s):
            state = json.loads(body)
        if time.time() + POLL_INTERVAL_S > end_unix_s:
            return state
        time.sleep(POLL_INTERVAL_S)


def find_targets(run: Run, fault: Table, start_unix_s: float) -> list[Node]:
    """Call after the previous fault, so that no answer from before it counts."""
    role, is_leader_target, region_suffix = fault["target"].partition("-leader")
    if not is_leader_target:
        return [node for node in run.list_nodes(host=run.host.name)
                if fault["target"] in ("all", f"{node.role}s", node.name)]
    end_unix_s = start_unix_s + fault["at_s"] - LEADER_QUERY_LEAD_S
    sleep_until(end_unix_s - LEADER_QUERY_DURATION_S)
    shards = {f":{region['name']}": region.get("shard", 0) for region in run.config["region"]}
    nodes = [node for node in run.list_nodes(role) if node.shard == shards.get(region_suffix, 0)]
    if all(node.host != run.host.name for node in nodes):
        return []
    with ThreadPoolExecutor() as executor:
        states = list(executor.map(lambda node: fetch_leader_state(run, node, end_unix_s), nodes))
    # A controller that replays the log names a former leader, which can be itself.
    newest_state = max(states, key=lambda state: int(state.get("sequence", 0)))
    return [node for node, state in zip(nodes, states) if node.host == run.host.name
            and (state.get("is_leader") or newest_state.get("leader") == node.name)]


def apply_fault(run: Run, action: str, node: Node, erases_disk: bool) -> None:
    processes = run.host.run_processes
    if action in ("pause", "resume"):
        processes.send_signal(node.name, signal.SIGSTOP if action == "pause" else signal.SIGCONT)
        return
    processes.stop_groups([node.name])
    if erases_disk:
        shutil.rmtree(run.private_directory / "data" / node.name, ignore_errors=True)
    if action == "restart":
        run.start_node(node)


def apply_faults(run: Run, start_unix_s: float) -> None:
    """Publishes faults.json: [[fault]] tables with the real times, and the names of the nodes."""
    faults = list_faults(run.scenario)
    applied_faults: list[Table] = []
    previous_targets: dict[str, list[Node]] = {}
    for fault in faults:
        action = fault["action"].lower()
        if action not in ("restart", "resume") or fault["target"] not in previous_targets:
            previous_targets[fault["target"]] = find_targets(run, fault, start_unix_s)
        sleep_until(start_unix_s + fault["at_s"])
        for node in previous_targets[fault["target"]]:
            time_s = round(time.time() - start_unix_s, 6)
            apply_fault(run, action, node, fault.get("disk", "").lower() == "empty")
            applied_faults.append({**fault, "at_s": time_s, "target": node.name,
                                   "index": faults.index(fault)})
        run.publish_json("faults.json", applied_faults)
