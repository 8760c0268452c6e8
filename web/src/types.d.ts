// The libraries that the pages load as scripts, and the API fields that the pages read.

declare const mpegts: typeof import("mpegts.js").default;
declare const uPlot: typeof import("uplot");

interface TitleSummary {
  id: string;
  name: string;
  description: string;
  duration_s: number;
  synthetic: boolean;
  loaded?: boolean;
  available_from?: string;
  available_until?: string;
  territories?: string[];
}

interface TitlePage {
  titles: TitleSummary[];
  total_count: number;
  next_offset?: number;
}

interface CurvePoint {
  buffer_bytes: number;
  rate_bps: number;
}

interface AudioTrack {
  language: string;
  role?: string;
}

interface Title extends TitleSummary {
  version: string;
  frame_count: number;
  audio_languages: string[];
  audio_tracks: AudioTrack[];
  subtitle_languages: string[];
  origins: string[];
  damaged_origins?: string[];
  renditions: { size_bytes: number; mean_rate_bps: number; curve: CurvePoint[] }[];
}

/** A time in seconds and a byte offset. */
type SchedulePoint = [number, number];

/** `holdMs` is how long a healthy server may hold the request. */
type RequestOptions = RequestInit & { signal: AbortSignal; holdMs?: number };

/** A relay's media response whose body is unread. */
interface MediaResponse {
  response: Response;
  /** Closes the connection. */
  connection: AbortController;
  /** A time of performance.now(). */
  arrivalTime: number;
}

interface StreamReply {
  id: string;
  state: string;
  wait_s: number;
  connected?: boolean;
  media_url: string;
  /** Of a play with a `format`. */
  manifest_url: string;
  relay_media_url?: string;
  backup_relay_url?: string;
  /** Set by the page if the reply has come with the media. */
  media?: MediaResponse;
  playback_index: number;
  title_version: string;
  position_s: number;
}

/** In seconds, modulo the period of a 33-bit timestamp. */
interface PesTimestamps {
  isVideo: boolean;
  pts: number;
  dts: number;
}

interface ViewerIdentity {
  region?: string;
  viewer?: string;
  token: string | null;
}

interface ClientPosition {
  offset_bytes: number;
  playout_us: number;
  playing: boolean;
  rendition?: number;
}

type ResourceAmounts = Record<`${string}_${"bps" | "bytes"}`, number | undefined>;

type Resource = ResourceAmounts & {
  name: string;
  /** Empty for a shared link. */
  node: string;
  shared_link?: { has_known_limit: boolean };
  availability: string;
  overcommitted: boolean;
  dropped?: boolean;
  loss_fraction?: number;
  closure?: string;
  demand_fraction: number;
  stream_count: number;
  unprotected_count: number;
};

type Pool = ResourceAmounts & { name: string; region: string; demand_fraction: number };

interface Region {
  name: string;
  closed: boolean;
  relay_count: number;
  up_relay_count: number;
  stream_count: number;
  unprotected_count: number;
  bottleneck: string;
  demand_fraction: number;
}

interface ResourceDetail {
  unreachable_shards?: number[];
  /** By Unix time in seconds. */
  history: Record<string, ResourceAmounts>;
  forecast_interval_s: number;
  forecast_bps?: number[];
  forecast_bytes?: number[];
  demand_forecast_bps?: number[];
  demand_forecast_bytes?: number[];
}

interface Problem {
  severity: "failure" | "warning";
  resource: string;
  problem: string;
  stream_count: number;
  viewers_by_stream: Record<string, string>;
}

interface Setting {
  name: string;
  kind: string;
  target: string;
  rate_bps?: number;
}

type ShardCounts = Partial<
  Record<`${"stream" | "queued" | "paused" | "parked" | "suspended" | "stalled"}_count`, number>
>;

interface ClusterStatus {
  shards: (ShardCounts & { available: boolean })[];
  unreachable_shards?: number[];
  control_nodes: { availability: string }[];
  nodes: { name: string; role: string; availability: string; stream_count: number }[];
  resources: Resource[];
  pools: Pool[];
  regions: Region[];
  problems: Problem[];
  settings: Setting[];
  refusals: { reason: string; resource: string; count: number }[];
  catalog?: { dependent_titles_by_origin?: Record<string, number> };
}

interface EventPage {
  events: AuditEvent[];
  cursor: string;
  has_more: boolean;
  unreachable_shards?: number[];
  missing_batches?: { shard: number; first: number; last: number }[];
}

interface Reservation {
  state: string;
  relay?: string;
  origin?: string;
  rendition?: number;
  position_s?: number;
}

type AuditEvent = { time: string; stream?: string; viewer?: string; title?: string } & (
  | {
      type: "stream";
      cause: string;
      resource?: string;
      reservation: Reservation;
      previous_reservation?: Reservation;
    }
  | { type: "shared_link"; link: string; limit_bps?: number }
  | { type: "publication"; action: string }
  | { type: "token_refusal"; token: string; count: number; reason?: string; address?: string }
  | { type: "refusal"; reason: string; resource: string }
  | { type: "playback"; startup_s: number; stall_count: number; stall_s: number }
  | { type: "node"; node: string; egress_limit_bps: number; ingress_limit_bps?: number }
  | { type: "operator"; kind: string; target: string; enabled: boolean }
  | { type: "switch_applied" }
);

interface HTMLMediaElement {
  /** Safari has it, and Chromium does not. */
  audioTracks?: ArrayLike<{ enabled: boolean }>;
}
