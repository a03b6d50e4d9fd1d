"""Records one host's calls to WORK_DIRECTORY/calls.jsonl. Needs only the standard library.

Give every host the same options, except for the role and the work directory. The network must be
new, from `certda network generate` or `certda localnet up`.
"""

import argparse
import shutil
from contextlib import ExitStack
from pathlib import Path

from .auditor_host import AuditorHost
from .dishonest import LARGE_BLOB_SIZE
from .load_host import LoadHost
from .settings import SETTLE_SECONDS, Settings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    role = parser.add_mutually_exclusive_group(required=True)
    role.add_argument("--host-index", type=int, help="post and read as this load host")
    role.add_argument("--auditor", action="store_true", help="audit, and run the dishonest apps")
    role.add_argument(
        "--app-faults",
        action="store_true",
        help="change gateways, revoke, delegate, and exceed quotas",
    )
    parser.add_argument("--network-directory", type=Path, required=True)
    parser.add_argument("--work-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--certda", default="certda")
    parser.add_argument("--testkit", default="certda-testkit")
    parser.add_argument("--openssl", default="openssl", help="the auditor needs 3.2 or later")
    parser.add_argument("--app-count", type=int, default=300, help="honest apps of all hosts")
    parser.add_argument("--dishonest-app-count", type=int, default=0, help="the apps after those")
    parser.add_argument(
        "--large-blob-seconds",
        type=int,
        nargs="*",
        default=[],
        help="offsets from the start at which one more app posts a large invalid encoding",
    )
    parser.add_argument("--large-blob-size", default=LARGE_BLOB_SIZE)
    parser.add_argument(
        "--overload-seconds",
        type=int,
        nargs="+",
        required=True,
        help="offsets from the start at which two more apps exceed their quotas",
    )
    parser.add_argument("--overload-duration-seconds", type=int, default=60)
    parser.add_argument(
        "--admin-change-seconds",
        type=int,
        help="the offset from the start at which an amendment for next-admin.key is drafted",
    )
    parser.add_argument("--host-count", type=int, default=1, help="load hosts")
    parser.add_argument("--block-size", type=int, default=512 * 1024)
    parser.add_argument("--port", type=int, default=3100, help="the first of 12 loopback ports")
    parser.add_argument("--start-ms", type=int, required=True, help="Unix time of the first write")
    parser.add_argument("--duration-seconds", type=int, required=True)
    parser.add_argument(
        "--settle-seconds", type=int, default=SETTLE_SECONDS, help="before the final audit"
    )
    options = vars(parser.parse_args())
    host_index, is_auditor = options.pop("host_index"), options.pop("auditor")
    has_app_faults = options.pop("app_faults")
    settings = Settings(**options)
    settings.work_directory.mkdir(parents=True)
    shutil.copy(settings.latest_network_file, settings.network_file)
    with ExitStack() as gateways:
        if is_auditor:
            AuditorHost(settings).record_audits()
        elif has_app_faults:
            LoadHost(settings, "app-faults", gateways).record_app_faults()
        else:
            LoadHost(settings, f"load-{host_index}", gateways).record_load(host_index)


if __name__ == "__main__":
    main()
