// Writes a title to standard output in real time:
//
//   c_player TITLE CONTROLLER_URL... | ffplay -
#include <stdio.h>
#include <wavelength/client.h>

int main(int argc, const char** argv) {
  if (argc < 3) {
    fprintf(stderr, "usage: %s TITLE CONTROLLER_URL...\n", argv[0]);
    return 2;
  }
  const WavelengthOptions options = {
      .title = argv[1], .controller_urls = argv + 2, .controller_url_count = argc - 2};
  WavelengthPlayer* player = NULL;
  WavelengthResult result = wavelength_player_open(&options, &player);
  while (result == WAVELENGTH_OK) {
    char buffer[65536];
    size_t size = 0;
    result = wavelength_player_read(player, buffer, sizeof(buffer), &size);
    if (size == 0 || fwrite(buffer, 1, size, stdout) != size) break;
  }
  if (result != WAVELENGTH_OK) fprintf(stderr, "%s\n", wavelength_get_error_message());
  wavelength_player_close(player);
  return result != WAVELENGTH_OK || fflush(stdout) != 0 || ferror(stdout);
}
