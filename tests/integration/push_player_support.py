"""Feeds the viewer page's player without a stream."""

# Plays the Base64 string `text` in `pushedVideo`, in chunks of `chunkSize` bytes, and calls `done`.
PUSH_BYTES_SCRIPT = """
    const base = document.querySelector("script[type=module]").src;
    import(new URL("push_player.js", base)).then(async ({createPushPlayer, completeInput}) => {
      const {player, loaderPromise} = createPushPlayer(pushedVideo, "pushed");
      const loader = await loaderPromise;
      const bytes = Uint8Array.from(atob(text), character => character.charCodeAt(0));
      for (let offset = 0; offset < bytes.length; offset += chunkSize)
        loader.onDataArrival(bytes.slice(offset, offset + chunkSize).buffer, offset);
      completeInput(player, loader, bytes.length, 1 / 15);
      done();
    });
"""
