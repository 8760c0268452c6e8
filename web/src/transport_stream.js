// Reads and filters the packets of a rendition; see docs/media-formats.md.

export const TS_PACKET_SIZE = 188;
const PID_MASK = 0x1fff;
const PAT_PID = 0;
const FIRST_AUDIO_PID = 0x22;
const NULL_PID = 0x1fff;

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
