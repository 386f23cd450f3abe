// Tells `toruscast apply` how each stream stands, and what each source makes of its topics.
#pragma once

#include "read/parts.h"

namespace toruscast::read {

// `status` is the replica's, as of now.
reply::Streams describe_topics(const request::DescribeTopics& request, const Status& status,
                               const Parts& parts);

}  // namespace toruscast::read
