#pragma once

#include <filesystem>
#include <string>
#include <vector>

// macOS stores file names in Unicode's form NFD, and keyboards and other systems produce NFC.
namespace wavelength {

// `name`, and then its forms NFC and NFD if they differ from it.
std::vector<std::string> ListEquivalentNames(const std::string& name);

// `directory / path`, with the first form of each component of `path` that exists, if any does.
std::filesystem::path ResolveEquivalentPath(std::filesystem::path directory,
                                            const std::filesystem::path& path);

}  // namespace wavelength
