#include "torus/trees.h"
#include "cli/commands.h"
#include "command/output.h"
#include "torus/verifier.h"

namespace toruscast::cli {

Result<> trees(const TreesOptions& options) {
  const Result<Shape> shape = Shape::parse(options.shape);
  TRY(shape);
  if (options.source >= shape->nodes()) {
    return fail("shape {} has no node {}; give a --source from 0 to {}", options.shape,
                options.source, shape->nodes() - 1);
  }
  const std::vector<NodeId> roots = family_roots(*shape, NodeId(options.source));
  if (options.family >= roots.size()) {
    return fail("shape {} has no family {}; give a --family from 0 to {}", options.shape,
                options.family, roots.size() - 1);
  }
  const NodeId root = roots[options.family];
  const ParentTable parents = parent_table(*shape, root);
  const Result<uint32_t> height = verify_trees(*shape, root, parents);
  TRY(height);

  if (options.json) {
    std::vector<std::string> rows;
    for (const auto& row : parents) rows.push_back(fmt::format("[{}]", fmt::join(row, ",")));
    print_line(fmt::format(R"({{"trees":{},"height":{},"parents":[{}]}})", shape->links(), *height,
                           fmt::join(rows, ",")));
    return {};
  }
  fmt::print("{} trees from node {} of {}, verified independent: height {}, majority {}\n",
             shape->links(), root, shape->to_string(), *height, shape->majority());
  fmt::print("{:>6}: its parent in each tree\n", "node");
  for (size_t node = 0; node < parents.size(); ++node) {
    fmt::print("{:>6}: {:>6}\n", node, fmt::join(parents[node], " "));
  }
  return {};
}

}  // namespace toruscast::cli
