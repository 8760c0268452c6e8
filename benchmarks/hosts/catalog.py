"""Builds the catalog's files on many hosts at once, and copies them to those that read them."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from hosts.file_transfer import download_file, start_file_server
from hosts.host import Host, wait_until
from hosts.layout import Layout

CATALOGS_PATH = "wavelength/catalogs"  # Below XDG_CACHE_HOME, which is the public directory.
DOWNLOAD_THREAD_COUNT = 8


def read_catalog_files(scenario_directory: Path) -> list[str]:
    """Returns paths below CATALOGS_PATH."""
    files: list[str] = json.loads((scenario_directory / "catalog_files.json").read_text())
    return files


def list_readers(layout: Layout) -> list[str]:
    return [layout.coordinator, *layout.controllers, *layout.origins]


def assign_builders(layout: Layout, files: list[str]) -> dict[str, list[str]]:
    """With more builders than files, several build each, so that no slow one delays the readers."""
    builders = list(dict.fromkeys([*layout.load, *layout.relays]))
    part_count = min(len(builders), len(files))
    return {file: builders[index % part_count::part_count] for index, file in enumerate(files)}


def distribute_catalogs(host: Host) -> None:
    """Covers every scenario of the site, and keeps the files that the host already has."""
    start_file_server(host)
    scenario_files = {file: directory / "run.toml"
                      for directory in sorted((host.site / "scenarios").iterdir())
                      for file in read_catalog_files(directory)}
    builders = assign_builders(host.layout, list(scenario_files))
    for file, scenario_file in scenario_files.items():
        if host.name in builders[file]:
            host.run_wavelength("build-catalog", scenario_file, "--file", Path(file).name)
    if host.name not in list_readers(host.layout):
        return
    directory = host.public_directory / CATALOGS_PATH

    def list_missing_files() -> list[str]:
        return [file for file in builders if not (directory / file).exists()]

    def fetch_file(file: str) -> bool:
        (directory / file).parent.mkdir(parents=True, exist_ok=True)
        return any(download_file(host, peer, f"{CATALOGS_PATH}/{file}", directory / file)
                   for peer in random.sample(builders[file], len(builders[file])))

    def fetch_missing_files() -> bool | None:
        files = list_missing_files()
        with ThreadPoolExecutor(DOWNLOAD_THREAD_COUNT) as executor:
            return all(list(executor.map(fetch_file, random.sample(files, len(files))))) or None

    wait_until(fetch_missing_files, host.timeout_s,
               lambda: "these catalog files are missing on their builders: "
               f"{ {file: builders[file] for file in list_missing_files()} }")
