// Tells `toruscast apply` how each stream stands, and what each source makes of its topics.
#pragma once

#include "read/parts.h"

namespace toruscast::read {

// Adds those of a topic that has standbys to `all`.
void describe_dropped_values(std::string_view topic, const Parts& parts,
                             std::vector<DroppedValues>& all);

// `status` is the replica's, as of now.
reply::Streams describe_topics(const request::DescribeTopics& request, const Status& status,
                               const Parts& parts);

}  // namespace toruscast::read
