"""Generates clips, and inspects what players did with them."""

import subprocess

from harness import send_request, wait_until

FRAME_RATE = 25


def generate_clip(path, duration_s):
    """Writes a test pattern with a tone. Noise keeps the renditions' rates far apart."""
    subprocess.run(
        ["ffmpeg", "-v", "error", "-y",
         "-f", "lavfi", "-i", f"testsrc2=s=320x180:r={FRAME_RATE},noise=alls=20:allf=t",
         "-f", "lavfi", "-i", "sine=r=48000", "-t", str(duration_s),
         "-preset", "ultrafast", "-movflags", "faststart", path], check=True)
    return path


def run_ingest(cluster, *arguments, **options):
    return cluster.run_command(
        "ingest", *arguments, "--work-directory", cluster.directory / "ingest", **options)


def wait_for_origins(cluster):
    """Returns once every origin answers HTTP requests."""
    def is_answering(node):
        try:
            return send_request("GET", node["url"] + "/healthz")
        except OSError:
            return None

    origins = [node for node in cluster.read_manifest()["nodes"] if node["role"] == "origin"]
    wait_until(lambda: all(map(is_answering, origins)))


def list_events(cluster, viewer, event_type="stream"):
    path = f"/v1/events?order=oldest&type={event_type}&viewer={viewer}"
    return cluster.send_request("GET", path, as_operator=True).json()["events"]


def list_causes(cluster, viewer):
    return [event["cause"] for event in list_events(cluster, viewer)]


def wait_for_reservation(cluster, viewer):
    return wait_until(lambda: list_events(cluster, viewer))[-1]["reservation"]


def force_downgrade(cluster, viewer, title_id):
    """Caps every relay's egress below the mean rate of the title's top rendition."""
    title = cluster.send_request("GET", f"/v1/titles/{title_id}").json()
    set_egress_caps(cluster, "PUT", {"rate_bps": title["renditions"][0]["mean_rate_bps"] * 2 // 3})
    wait_until(lambda: wait_for_reservation(cluster, viewer).get("rendition"))


def set_egress_caps(cluster, method, body=None):
    for node in cluster.read_manifest()["nodes"]:
        if node["role"] == "relay":
            path = f"/v1/settings/cap/{node['name']}%2Fegress"
            assert cluster.send_request(method, path, body, as_operator=True).status == 204
