"""The cases of drop_matrix: their scenarios, and the highest acceptable value of each figure."""

from dataclasses import dataclass, field, replace
from pathlib import Path

from matrix.scenario_runner import format_fault, format_keys

DROP_TIME_S = 16
ORIGIN, INGRESS, EGRESS = "origin-0/egress", "relay-0/ingress", "relay-0/egress"
BACKBONE = "backbone-0"
TOPOLOGY_KEYS = {ORIGIN: "origin_link", INGRESS: "relay_ingress", EGRESS: "relay_egress"}
DEMAND_RATIO = 1.1

# A string names another figure of the report.
Targets = dict[str, float | str]
PROMISE_TARGETS: Targets = {"exit_status": 0, "violation_count": 0, "suspended_count": 0}
DROP_TARGETS = PROMISE_TARGETS | {
    "max_drop_detection_s": 1, "max_overcommit_s": 2, "max_estimate_error": 0.05,
    "max_schedule_change_count": 2, "max_quality_removal_ratio": 1.1}
FAILURE_TARGETS = PROMISE_TARGETS | {"max_overcommit_s": 5, "max_failover_s": 3}
RECOVERY_TARGETS = DROP_TARGETS | {"max_schedule_change_count": 4, "max_quality_recovery_s": 60}
DEEP_DROP_TARGETS = PROMISE_TARGETS | {
    "suspended_count": "required_suspension_count",
    "lasting_suspension_count": "required_suspension_count",
    "max_overcommit_s": 2, "max_quality_recovery_s": 60}


@dataclass(frozen=True)
class SharedLink:
    """A [[link]] table. `fraction` is its rate, relative to the case's link_mbps."""

    name: str = BACKBONE
    fraction: float = 1
    members: dict[str, object] = field(default_factory=dict)  # `origins` and `regions`.


@dataclass(frozen=True)
class DropCase:
    """More demand than the links of one class can carry. `link` is one of them."""

    link: str = ORIGIN
    other_links: tuple[str, ...] = ()  # Of other classes, with the same rate and the same drops.
    link_mbps: int = 1000
    origin_count: int = 1
    relay_count: int = 4
    topology: dict[str, object] = field(default_factory=dict)
    shared_links: tuple[SharedLink, ...] = ()
    are_links_declared: bool = True
    # How many links of link_mbps the viewers fill, if `link` is a shared link.
    shared_link_count: int = 1
    title_mbps: float = 2
    byte_scale: float = 1 / 16
    duration_s: int = DROP_TIME_S + 12
    # The fraction of link_mbps that `link` has from each time on, in seconds after DROP_TIME_S.
    capacities: dict[float, float] = field(default_factory=lambda: {0: 0.6})
    node_faults: str = ""
    load: dict[str, object] = field(default_factory=dict)
    load_by_policy: dict[str, dict[str, object]] = field(default_factory=dict)  # Overrides `load`.
    targets: Targets = field(default_factory=DROP_TARGETS.copy)
    targets_by_policy: dict[str, Targets] = field(default_factory=dict)  # In addition to `targets`.

    def format_scenario(self, policy: str, seed: int, traces: list[Path]) -> str:
        link_count = {ORIGIN: self.origin_count, BACKBONE: self.shared_link_count}.get(
            self.link, self.relay_count)
        total_mbps = self.link_mbps * link_count
        viewer_count = round(DEMAND_RATIO * total_mbps / self.title_mbps)
        links = [self.link, *self.other_links]
        link_mbps = {ORIGIN: 3 * total_mbps // self.origin_count,
                     **dict.fromkeys([INGRESS, EGRESS], 4 * total_mbps // self.relay_count),
                     **dict.fromkeys(links, self.link_mbps)}
        default_load: dict[str, object] = {
            "initial_viewer_count": viewer_count, "ramp_s": 8,
            "plays_per_second": viewer_count / 30}
        tables = {
            "catalog": format_keys(
                title_count=60, duration_s=[900, 1800], mean_rate=f"{self.title_mbps} Mb/s",
                replica_count=min(self.origin_count, 3),
                traces=[str(path.resolve()) for path in traces]),
            "topology": format_keys(
                origin_count=self.origin_count, relay_count=self.relay_count, relay_buffer="3 GiB",
                **{key: f"{link_mbps[link]} Mb/s" for link, key in TOPOLOGY_KEYS.items()},
                **self.topology),
            # Neither a cache nor a refusal for CPU time may keep the link from filling.
            "admission": format_keys(policy=policy, max_cache_fraction=0, max_cpu_load=1),
            "load": format_keys(**(default_load | self.load | self.load_by_policy.get(policy, {})))}
        return "".join([
            format_keys(seed=seed, duration_s=self.duration_s, byte_scale=self.byte_scale),
            *(f"\n[{name}]\n{keys}" for name, keys in tables.items()),
            *("\n[[link]]\n" + format_keys(
                name=link.name, rate=f"{round(link.fraction * self.link_mbps)} Mb/s",
                declared=self.are_links_declared, **link.members) for link in self.shared_links),
            *(format_fault(DROP_TIME_S + delay_s, "set_capacity", link,
                           capacity=f"{round(fraction * self.link_mbps)} Mb/s")
              for delay_s, fraction in self.capacities.items() for link in links),
            self.node_faults])


def list_shared_link_cases(is_declared: bool) -> dict[str, DropCase]:
    """The nodes' own links are ample, so only the shared links limit the viewers."""
    base = DropCase(BACKBONE, origin_count=4, relay_count=4, shared_links=(SharedLink(),),
                    are_links_declared=is_declared)
    two_regions = replace(base, topology={"region_count": 2, "site_count": 2})
    first_site: dict[str, object] = {"origins": ["origin-0", "origin-1"]}
    leader_kill = format_fault(DROP_TIME_S + 0.4, "kill", "controller-leader:region-0")
    # The second half is measured. In their first minute, streams also fill their buffers.
    bottleneck = replace(
        base, capacities={}, duration_s=150,
        targets=PROMISE_TARGETS | {"renegotiated_count": 0},
        targets_by_policy={"profile": {"unplayed_fraction": 0.15 if is_declared else 0.2}})
    cases = {
        "drop": base,
        "recovery": replace(base, capacities={0: 0.6, 10: 1}, duration_s=DROP_TIME_S + 74,
                            targets=RECOVERY_TARGETS),
        "flapping": replace(
            base, capacities={3 * index: 1 if index % 2 else 0.6 for index in range(8)},
            duration_s=DROP_TIME_S + 85, targets=RECOVERY_TARGETS),
        "takeover": replace(base, node_faults=leader_kill, targets=FAILURE_TARGETS),
        "two_sites": two_regions,
        "two_shards": replace(base, topology={"region_count": 2, "shard_count": 2}),
        "downlink": replace(
            two_regions, shared_link_count=2,
            shared_links=(SharedLink(members={"regions": ["region-0"]}),)),
        "overlapping": replace(
            two_regions, shared_link_count=2,
            shared_links=(SharedLink(members={"regions": ["region-0"]}),
                          SharedLink("backbone-1", 1.8),
                          SharedLink("backbone-2", 1.5, first_site))),
        # Neither a site's uplink nor a region's downlink. The planner fills a third of it.
        "one_path": replace(
            two_regions, shared_link_count=4, capacities={0: 0.2},
            shared_links=(SharedLink(members=first_site | {"regions": ["region-0"]}),)),
        "ramp": bottleneck,
        "burst": replace(bottleneck, load={"ramp_s": 0.5}),
        "steady": replace(bottleneck, duration_s=620, load={"plays_per_second": 3})}
    # Over 5,000 young streams of these titles fill 10 Gb/s.
    return cases | {
        f"full_size_{name}": replace(
            cases[name], link_mbps=10_000, relay_count=8, title_mbps=1.25, byte_scale=1,
            load={"ramp_s": 14, "plays_per_second": 50})
        for name in ("drop", "recovery", "takeover", "two_shards", "overlapping")}


def list_cases() -> dict[str, DropCase]:
    origin = DropCase()
    egress = DropCase(EGRESS, origin_count=2, relay_count=3)
    relay_kill = format_fault(DROP_TIME_S + 0.5, "kill", "relay-1")
    leader_kill = format_fault(DROP_TIME_S + 0.4, "kill", "controller-leader:region-0")
    # With three links in a class, a third of each is spare for failover. With ten, it is a tenth.
    egress10 = replace(egress, relay_count=10, link_mbps=600)
    topologies = {
        "origin1": origin, "origin3": replace(origin, origin_count=3, relay_count=2),
        "ingress3": replace(egress, link=INGRESS), "ingress10": replace(egress10, link=INGRESS),
        "egress3": egress, "egress10": egress10}
    cases: dict[str, DropCase] = {}
    for name, base in topologies.items():
        variants = {
            "drop": base,
            "two_drops": replace(base, capacities={0: 0.8, 1.5: 0.6}),
            "new_streams": replace(base, load={"ramp_s": 2 * DROP_TIME_S}),
            "idle_drop": replace(base, capacities={-DROP_TIME_S: 0.6}, load={"ramp_s": 0.5},
                                 duration_s=12, targets=PROMISE_TARGETS),
            "takeover": replace(base, node_faults=leader_kill, targets=FAILURE_TARGETS),
            "relay_kill": replace(base, node_faults=relay_kill, targets=FAILURE_TARGETS),
            "flapping": replace(
                base, capacities={3 * index: 1 if index % 2 else 0.6 for index in range(8)},
                duration_s=DROP_TIME_S + 85, targets=RECOVERY_TARGETS),
            "slow_flapping": replace(
                base, capacities={0: 0.6, 7: 1, 14: 0.6, 21: 1, 28: 0.6, 60: 1},
                duration_s=DROP_TIME_S + 124, targets=RECOVERY_TARGETS),
            "deep_drop": replace(
                base, capacities={0: 0.2, 10: 1}, duration_s=DROP_TIME_S + 74,
                targets=DEEP_DROP_TARGETS)}
        for size_kib in (512, 1024):
            small = replace(base, load={"client_buffers": [f"{size_kib} KiB"]})
            variants[f"drop_{size_kib}k"] = small
            variants[f"kill_{size_kib}k"] = replace(
                small, capacities={}, node_faults=relay_kill,
                targets=PROMISE_TARGETS | {"max_failover_s": 3, "failover_stall_count": 0})
        cases |= {f"{name}_{variant}": case for variant, case in variants.items()}

    cases["both_directions"] = replace(egress10, other_links=(INGRESS,))
    # The floors need twice what is left of the link.
    cases["origin1_deep_drop_90"] = replace(cases["origin1_deep_drop"], capacities={0: 0.1, 10: 1})
    # Under `peak` these viewers fill the origins, so a seek can get a lower rendition at any time.
    move_targets = DROP_TARGETS | {
        "max_quality_removal_ratio": 0, "has_no_move": 0, "downgrade_count": 0}
    cases["spare_origins"] = replace(
        origin, origin_count=6, load={"initial_viewer_count": 1500, "plays_per_second": 5},
        targets=move_targets)
    cases["ample_origins"] = replace(
        cases["spare_origins"], load_by_policy={"peak": {"initial_viewer_count": 1300}})
    cases["steady"] = replace(
        egress, capacities={}, duration_s=620,
        load={"slow_fraction": 0.025, "vanish_fraction": 0.05, "plays_per_second": 3},
        targets=PROMISE_TARGETS | {"renegotiated_count": 0, "queue_timeout_fraction": 0.05})
    cases["full_size"] = replace(
        origin, link_mbps=10_000, relay_count=8, title_mbps=0.9, byte_scale=1,
        load={"ramp_s": 14, "plays_per_second": 50},
        targets=DROP_TARGETS | {"decision_p99_ms": 25})
    for prefix, is_declared in (("declared", True), ("undeclared", False)):
        cases |= {f"{prefix}_{name}": case
                  for name, case in list_shared_link_cases(is_declared).items()}
    return cases
