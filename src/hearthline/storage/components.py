"""The components of one storage node, which its endpoints and its loops share."""

from hearthline.storage.archive import Archiver
from hearthline.storage.context import NodeContext
from hearthline.storage.description import PreviewCache
from hearthline.storage.heartbeat import HeartbeatLogger
from hearthline.storage.ingress import Ingress
from hearthline.storage.link_probes import LinkMonitor
from hearthline.storage.log_archive import LogArchiveService
from hearthline.storage.log_bucket import LogBucket
from hearthline.storage.means import MeanSender
from hearthline.storage.models import ModelBuilder
from hearthline.storage.orphans import OrphanMonitor
from hearthline.storage.reads import BlobSender
from hearthline.storage.relay import BlobRelay
from hearthline.storage.repair import Repairer
from hearthline.storage.replication import Replicator
from hearthline.storage.reveal_copies import RevealCopier
from hearthline.storage.reveals import RevealReceiver
from hearthline.storage.round_file import RoundFile
from hearthline.storage.scrub import Scrubber
from hearthline.storage.sums import SumReceiver
from hearthline.storage.transfers import TransferQueue
from hearthline.storage.warmup import ConnectionWarmer


class NodeComponents:
    """Creates each component with those that it depends on."""

    def __init__(self, context: NodeContext, bucket: LogBucket | None) -> None:
        self.context = context
        self.round_file = RoundFile(context)
        self.heartbeats = HeartbeatLogger(context, self.round_file.round_number)
        self.ingress = ingress = Ingress(context, self.heartbeats)
        transfers = TransferQueue(context, ingress)
        self.replicator = replicator = Replicator(context, transfers)
        self.relay = relay = BlobRelay(context)
        self.previews = previews = PreviewCache(context)
        self.copier = copier = RevealCopier(context, replicator, transfers)
        self.heartbeats.balancer = copier.balancer
        self.reveals = RevealReceiver(context, copier, self.heartbeats, ingress, previews)
        self.orphans = OrphanMonitor(
            context,
            self.heartbeats,
            self.reveals.get_stamp,
            self.reveals.adopt_reveal,
            copier.is_overloaded,
        )
        self.sender = BlobSender(context, transfers, relay, previews, bucket)
        self.means = MeanSender(context, relay, self.sender)
        self.warmer = ConnectionWarmer(context, replicator, self.sender, ingress.record_bytes)
        self.links = LinkMonitor(context, self.heartbeats, ingress.get_rate)
        self.sums = SumReceiver(context, transfers)
        self.models = ModelBuilder(context, relay, replicator)
        self.repairer = Repairer(context, replicator, copier.is_overloaded)
        self.scrubber = Scrubber(context.store, self.repairer)
        self.archiver = Archiver(context, bucket, self.repairer) if bucket else None
        self.log_archive = LogArchiveService(context, bucket, self.round_file)
