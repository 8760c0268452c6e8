"""The testbed's delay, loss, TLS and shared links."""

from harness import run_wavelength

RURAL = {"backbone_rtt_ms": 20, "access_rtt_ms": 60, "access_loss": 0.005, "tls": True}
CATALOG = {"title_count": 4, "duration_s": 600}


def test_viewers_on_a_rural_network_pay_for_their_handshakes_and_do_not_stall(run_bench):
    report = run_bench({
        "duration_s": 16, "network": RURAL, "catalog": CATALOG,
        "topology": {"origin_link": "100 Mb/s", "relay_ingress": "60 Mb/s",
                     "relay_egress": "60 Mb/s"},
        "load": {"initial_viewer_count": 12, "ramp_s": 4, "early_stop_fraction": 0}})
    assert report["admitted_count"] == 12
    # TCP, TLS and the request each take one round trip to the relay. Its call to the leader and the
    # leader's command each take one on the backbone.
    assert report["decision_p50_ms"] >= 3 * RURAL["access_rtt_ms"] + 2 * RURAL["backbone_rtt_ms"]


def test_an_undeclared_link_limits_the_viewers(run_bench):
    report = run_bench({
        "duration_s": 14, "byte_scale": 0.0625, "catalog": CATALOG,
        "admission": {"max_cache_fraction": 0},
        "link": [{"name": "backbone", "rate": "200 Mb/s", "declared": False}],
        "load": {"initial_viewer_count": 200, "ramp_s": 6, "early_stop_fraction": 0}})
    assert 20 <= report["min_top_rendition_count"]
    assert report["played_share"]["backbone"] <= 1


def test_commands_reach_a_cluster_with_tls_and_delay(start_cluster, network_namespaces, tmp_path):
    cluster = start_cluster({
        "network": RURAL, "link": [{"name": "backbone", "rate": "200 Mb/s", "declared": False}],
        "catalog": {"title_count": 1, "duration_s": 4, "mean_rate": "1 Mb/s"}})
    assert cluster.url.startswith("https://")
    assert "backbone" not in (cluster.directory / "cluster.toml").read_text()
    cluster.run_command("fault", "set_capacity", "backbone", "--capacity", "150 Mb/s")
    cluster.run_command("play", "title-0", "--output", tmp_path / "media")
    assert (tmp_path / "media").stat().st_size > 400_000


def test_a_forwarded_port_carries_a_high_rate_over_a_delay(start_cluster, network_namespaces):
    cluster = start_cluster({
        "network": {"access_rtt_ms": 60}, "topology": {"origin_count": 1, "relay_count": 1},
        "catalog": {"title_count": 1, "replica_count": 1, "duration_s": 6, "mean_rate": "16 Mb/s"}})
    result = cluster.run_command("play", "title-0", "--buffer", "16 MiB")
    assert "rendition 0" in result.stderr and "stalls: 0" in result.stderr


def test_loopback_refuses_a_network_profile(tmp_path):
    (tmp_path / "scenario.toml").write_text("network.access_rtt_ms = 20")
    result = run_wavelength("up", "--loopback", "--scenario", tmp_path / "scenario.toml",
                            check=False)
    assert "--loopback cannot apply" in result.stderr
