// Turns the versions of the manifest into the settings that the protocol reads.
#pragma once

#include "broadcast/settings.h"
#include "manifest/history.h"

namespace toruscast {

// Gives the verifier of a public key that a valid manifest names. The simulator has keys of its
// own.
using VerifierFactory =
    std::function<std::shared_ptr<const Verifier>(const std::string& public_key)>;
std::shared_ptr<const Verifier> real_verifier(const std::string& public_key);

// Adds one version of `history` to the settings. That is the first version if they have no
// controllers, and otherwise the one after `settings.manifest`. It sets only what is public: the
// signers, MAC keys and authenticators are the caller's.
void apply_manifest(Settings& settings, const ManifestHistory& history, ManifestVersion version,
                    const VerifierFactory& make_verifier = real_verifier);

}  // namespace toruscast
