// Reads and filters the packets of a rendition; see docs/media-formats.md.

export const TS_PACKET_SIZE = 188;
const PID_MASK = 0x1fff;
const PAT_PID = 0;
const PMT_PID = 0x20;
const VIDEO_PID = 0x21;
const FIRST_AUDIO_PID = 0x22;
const NULL_PID = 0x1fff;
const PAYLOAD_START_FLAG = 0x40;
const ADAPTATION_FIELD_FLAG = 0x20;
const DTS_FLAG = 0x40;
const TICKS_PER_SECOND = 90000;
const PROGRAM_DESCRIPTOR_OFFSET = 17;
const FORMAT_IDENTIFIER = 0x57564c31; // "WVL1"

/** @param {ArrayBuffer} packets @param {(packet: DataView, pid: number) => void} visitPacket */
function visitPackets(packets, visitPacket) {
  for (let offset = 0; offset < packets.byteLength; offset += TS_PACKET_SIZE) {
    const packet = new DataView(packets, offset, TS_PACKET_SIZE);
    visitPacket(packet, packet.getUint16(1) & PID_MASK);
  }
}

/** The rendition of the last keyframe in `packets`, if any. @param {ArrayBuffer} packets */
export function findRendition(packets) {
  /** @type {number | undefined} */
  let rendition;
  visitPackets(packets, (packet, pid) => {
    // The PAT's transport_stream_id is the rendition plus 1.
    if (pid === PAT_PID) rendition = packet.getUint16(8) - 1;
  });
  return rendition;
}

/**
 * The PTS minus the DTS of the title's first frame, in seconds. Absent unless `packets` have a
 * keyframe of a title that release 0.3.0 or later has encoded.
 * @param {ArrayBuffer} packets
 */
export function findPresentationDelay(packets) {
  /** @type {number | undefined} */
  let seconds;
  visitPackets(packets, (packet, pid) => {
    if (pid === PMT_PID && packet.getUint32(PROGRAM_DESCRIPTOR_OFFSET + 2) === FORMAT_IDENTIFIER) {
      seconds = packet.getUint32(PROGRAM_DESCRIPTOR_OFFSET + 6) / TICKS_PER_SECOND;
    }
  });
  return seconds;
}

/** In seconds. @param {DataView} packet @param {number} offset */
function readTimestamp(packet, offset) {
  const high = (packet.getUint8(offset) >> 1) & 7;
  const low = (packet.getUint16(offset + 1) >> 1) * 2 ** 15 + (packet.getUint16(offset + 3) >> 1);
  return (high * 2 ** 30 + low) / TICKS_PER_SECOND;
}

/** Of the PES packets of the video and the first audio PID. @param {ArrayBuffer} packets */
export function listTimestamps(packets) {
  /** @type {PesTimestamps[]} */
  const timestamps = [];
  visitPackets(packets, (packet, pid) => {
    const isVideo = pid === VIDEO_PID;
    if (!(packet.getUint8(1) & PAYLOAD_START_FLAG) || !(isVideo || pid === FIRST_AUDIO_PID)) return;
    const header = packet.getUint8(3) & ADAPTATION_FIELD_FLAG ? 5 + packet.getUint8(4) : 4;
    const pts = readTimestamp(packet, header + 9);
    const dts = packet.getUint8(header + 7) & DTS_FLAG ? readTimestamp(packet, header + 14) : pts;
    timestamps.push({ isVideo, pts, dts });
  });
  return timestamps;
}

/** A packet that starts a video PES packet, and so ends a preceding one that states no length. */
export function createVideoTerminator() {
  const packet = new Uint8Array(TS_PACKET_SIZE);
  const [syncByte, payloadOnly, videoStreamId] = [0x47, 0x10, 0xe0];
  packet.set([syncByte, PAYLOAD_START_FLAG, VIDEO_PID, payloadOnly, 0, 0, 1, videoStreamId]);
  return packet.buffer;
}

/**
 * mpegts.js plays only the first audio PID. This gives that PID to the track `trackIndex`, and
 * turns the other tracks into null packets.
 * @param {ArrayBuffer} packets @param {number} trackIndex
 */
export function selectAudioTrack(packets, trackIndex) {
  visitPackets(packets, (packet, pid) => {
    if (pid < FIRST_AUDIO_PID) return;
    const newPid = pid === FIRST_AUDIO_PID + trackIndex ? FIRST_AUDIO_PID : NULL_PID;
    packet.setUint16(1, (packet.getUint16(1) & ~PID_MASK) | newPid);
  });
}
