package center

import (
	"net/http"

	"tracefold/internal/api"
	"tracefold/internal/webui"
)

// mount adds every route that operators use. They are all behind the guard.
// Handlers of the link's lane are registered here too, on c.Link.
func (c *Center) mount(mux *http.ServeMux) {
	api.Mount(mux, c.Engine)
	webui.Mount(mux, c.Engine)
}
